# B2747: A killed child ended the job with its rank's exit code (fixed)

**Found by** independent testing with random faults. A model under a wrapper wrote to the pipe of a child that had been killed from outside. It died of `SIGPIPE`, which is left to the wrapper, and the job ended with 141.

**Cause.** The agent [looks for killed processes](bug-995-killed-member.md) at each tick, at each cut and after exit code 0. Any other exit code was accepted without a look, and usually came before the next tick.

**Fix.** The agent looks before it accepts any exit code or `MPI_Abort`, also among the children of the process that leads the rank. A dying process closes its pipes before it becomes a zombie, so the agent now goes by
the signal that the kernel shows for it, whatever its state.

**The price.** A child that dies of `PR_SET_PDEATHSIG` when its rank fails is now more often taken for one that was killed from outside (B996). Such a job is restored, and ends with 137 instead of its own code.

**Test.** `a_rank_that_fails_for_want_of_a_killed_child_is_restored`.
