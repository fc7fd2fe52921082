# B1616: Redone work runs a tool that has been rebuilt since the lost work ran it (fixed)

**Found by** independent testing that held a record of runs against the promises.

**How it showed.** The model ran a compiled tool at each step, and somebody rebuilt that after the first. After a loss both steps used the new one, and the job ended with 0.

**Cause.** The kernel opens a program, so no log of reads had it. Only a rank noted its own code.

**Fix.** A child notes its program, as that was spelt, and its libraries, each as an ordinary open. A change that is somebody else's stops the run with 65.
The rank's own rule would not do, since it stops at any difference, and a job may build a tool with a time stamp in it.

**Cost.** Each start of a program outside the system's directories hashes it and its libraries, within the rank's allowance of 128 MiB between two snapshots, and may wait for a sync as an open does.

**Tests.** `a_childs_program_may_differ_in_redone_work_only_if_the_job_has_built_it` and `b1616_child_runs_a_rebuilt_program.py`.
