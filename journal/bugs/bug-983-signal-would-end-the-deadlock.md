# B983: A wait that a signal would end is taken for a deadlock

**How it showed.** A rank's main thread sat in `MPI_Recv`, and a second in `sem_wait`. A handler of `SIGCHLD`, of a repeating `setitimer`
or of `timer_create` would have woken the second, which then sends. `mpirun` ends with 0, and cutline stopped with 65.

**Cause.** The proof asked only whether a single `alarm` is set.

**Fix.** Any interval timer that is set, any POSIX timer and any child leave the deadlock unproved. A program with a heartbeat timer
therefore gets a warning and a kept commit, and is not stopped. Leaving out repeating timers was the wrong guess: a watchdog counts their signals.

**Test.** `stalls::nor_is_a_deadlock_proved_while_a_timer_or_a_child_could_wake_a_thread`.
