# B983: A wait that a signal would end is taken for a deadlock (open)

**How it showed.** A rank's main thread sat in `MPI_Recv`, and a second in `sem_wait`. A handler of `SIGCHLD`, of a repeating `setitimer`
or of `timer_create` would have woken the second, which then sends. `mpirun` ends with 0, and cutline stopped with 65.

**Cause.** The proof asks only whether a single `alarm` is set.

**Left open.** Live children and timers can be seen. Counting them would leave every deadlock unproved in a program with a heartbeat timer.
