# B855: Under `srun`, a node's second task returned 0 although its job had never run

**How it showed.** `srun -n 4 sh -c 'cd member$SLURM_PROCID && cutline run ...'` ran one member of the four, said nothing, and returned 0. A script's `cutline run && cp ...` could also copy before the job had run.

**Cause.** One agent is enough for a node, so every task but the first left at once with 0.

**Fix.** Such a task leaves with 0 only if cutline is itself the task, and the first task has the same command and directory, which it reads in `/proc`. Otherwise it is refused with 2, and names the cures.
[B912](bug-912-second-task-with-other-inputs.md) has what that left.

**Test.** `a_nodes_second_task_returns_0_only_if_the_first_runs_the_same_job_and_no_script_goes_on`, in `slurm`.

**Cost.** A step that starts several tasks on a node through a wrapper that does not `exec` cutline now ends with 2. The first task still runs the job.

**Found by** an independent tester of the operator's tools.
