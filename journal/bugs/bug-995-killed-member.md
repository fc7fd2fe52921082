# B995: A killed child's work was left undone, with exit code 0 (fixed; B996 and B997 are narrowed, and B1006 is fixed)

A `SIGKILL` of any process but the leader was its parent's business. So `post >mean; gzip mean` ended with 0 and an empty file when the kernel killed `post` for memory.

The kernel does not say who has sent a `SIGKILL`. So a process marks its victims on the rank's page before it sends one, and an unmarked victim fails the rank. That is checked in `wait`, for the zombies of a cut,
and by the agent for orphans: at each tick, at each cut and at the end. A zombie has no descriptors or locks by which to find its rank, so the page also has a bit for every process that has enrolled.
A cut carries the marks of its zombies into the next life.

**B997.** A parent that ignores `SIGCHLD`, or lacks the library, makes no `wait` that we see, and before Linux 6.15 the kernel keeps no status for anybody else. `mpirun` misses such a kill too. But a machine that runs out of memory
may kill the child first and the agent a commit later, and then `mpirun` would have failed. So every process signs off as it exits, or dies of `SIGTERM` or `SIGUSR1`. In a rank that has had such a parent, the agent looks for
processes that are gone without that, and without a mark or a `wait`. One costs a restore, and 65 if it keeps happening.
A handler of ours in place of `SIG_IGN` was rejected, since two deaths can give one signal. The first version kept its shield up through the exit, so a child of `vfork` left it up in its parent, which then never stopped for a cut.

**B1006.** A child of such a parent that only crashed, or met `SIGPIPE`, did not sign off either, and so stopped a job that `mpirun` finishes. A process that starts in a rank with such a parent now has our handler in place of
the default action of every signal that ends a process. It signs off there and then dies of the signal. Other ranks do not pay for those calls at each start.

**B996.** A victim is marked for `kill`, `tkill`, `tgkill`, `sigqueue` and `pidfd_send_signal`. Python's and Go's libraries use the last.

**What is left.** A `SIGKILL` by a timer, by a limit on processor time, by `PR_SET_PDEATHSIG` or from an excluded program is not seen to be the rank's own (B996). It costs a restore, and ends the job with 137 if it keeps coming.
Marking a process as soon as it asks for such a signal was rejected, since a kill for want of memory would then pass too.

A death is missed if nobody with the library reaps the victim, and the victim lacks the library too, as an excluded static program does (B997). So, from reading, are a zombie of a finished root's other threads, a victim that has
the id of one whose mark was never cleared, and a cut between the return of `wait` and its check, if that snapshot commits before the thread runs again. In each of these the job goes on as it would under `mpirun`.

**Tests.** `a_kill_from_outside_fails_the_rank_whichever_process_it_ends` and `a_kill_from_outside_is_noticed_though_nobody_waits_for_the_victim`.
