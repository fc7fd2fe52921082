# B1573: A wait for a lock goes by SIGALRM's flags, whichever signal has come (fixed)

**Found by** independent testing of the fixes of signals.

**How it shows.** A program has a handler for SIGALRM without `SA_RESTART`. A SIGCHLD with that flag fails its `flock` with `EINTR`, and if it does not check, it loses an update and ends with 0. Without such a handler, no other signal ends the wait.

**Cause.** The wait polls, and `files/src/rank/locks.rs` asks only how SIGALRM is handled.

**Fix.** Each thread counts the handlers without `SA_RESTART` that it runs, and the wait ends when that count moves. So a signal that comes during an attempt, and not between two, counts as well. It costs nothing.

**Tests.** `a_signal_ends_a_wait_for_a_lock_unless_its_own_handler_restarts`, and the case `b1573_lock_wait_goes_by_the_wrong_signal.py`.
