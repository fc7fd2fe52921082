# B2104: A machine that is out of touch calls its SIGTERM a suspension (fixed)

**Found by** a stress test.

**How it showed.** One machine had SIGTERM while it was cut off, or before it had joined. It returned 75 and said "suspended", while the job ran on.

**Cause.** The driver gave that ending whenever no coordinator answered a notice.

**Fix.** Such a node returns 69, and says that the others may be going on. That holds for SIGUSR1 too.

**Left.** Two cases keep 75, because all nodes have had the notice together: local nodes, and those of a Slurm step or of `--hostfile` that have not yet seen the job.
A batch script requeues on that code when it is preempted at the very start. If only one task of a step has SIGTERM in that moment, it returns 75 as well, and `cutline run` without `srun` still gives the job's own code.

**Test.** `a_machine_that_has_sigterm_before_it_has_found_the_others_leaves_with_69`.
