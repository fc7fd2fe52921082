# B1473: `F_SETLKW` never returns `EDEADLK` (open)

**Found by** independent testing that held a record of file calls against a plain run's.

**How it shows.** Two ranks lock two records in opposite orders, and back off when the call fails. Under `mpirun` they end in seconds. Under cutline they hang with no message,
despite `--rank-timeout` and `--stall-timeout`. 882756b8 has it too.

**Cause.** `rank/locks.rs` turns the wait into a series of `F_SETLK`, so the kernel sees no waiter. From reading, no signal but `SIGALRM` interrupts that wait either.

**No fix has been tried.** Ranks could note whom they wait for, and return `EDEADLK` on a cycle.

**The case** is `b1473_lock_wait_never_gets_edeadlk.py`.
