# B1473: `F_SETLKW` never returns `EDEADLK` (partly fixed)

**Found by** independent testing that held a record of file calls against a plain run's.

**How it shows.** Two ranks lock two records in opposite orders, and back off when the call fails. Under `mpirun` they end in seconds. Under cutline they hang with no message,
despite `--rank-timeout` and `--stall-timeout`. 882756b8 has it too.

**Cause.** `rank/locks.rs` turns the wait into a series of `F_SETLK`, so the kernel sees no waiter. From reading, no signal but `SIGALRM` interrupts that wait either.

**Fix.** A process that has waited for 50 ms while it holds such locks notes in the undo journal what it wants and has (`rank/lock_waits.rs`). If the notes form a cycle, the wait that began last gets `EDEADLK`.
A note counts only while it is renewed, since its process may have been killed. Waiting in the kernel was no option: the lock could be granted on the wrong side of a cut.

**Cost.** The error comes after 0.1 to 2 s, not at once, and later on a slow file server. Such a waiter spends up to a twentieth of its time on the notes.

**A cycle through a script** hung all the same. Such a process does wait in the kernel, so after a second the rank looks in `/proc/locks` whether the holder of its lock waits for it.
The rank gets the error even if the script's wait began later. A cycle with both an outsider and a second process of the job is not seen, nor one through a second holder of a shared lock.

**The cases** are `b1473_lock_wait_never_gets_edeadlk.py` and `b1473_cycle_through_an_outsider.py`. What is left is shown by `b1473_cycle_through_an_outsider_and_two_processes.py`.
