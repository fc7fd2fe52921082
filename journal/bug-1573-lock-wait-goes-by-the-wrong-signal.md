# B1573: A wait for a lock goes by SIGALRM's flags, whichever signal has come (open)

**Found by** independent testing of the fixes of signals.

**How it shows.** A program has a handler for SIGALRM without `SA_RESTART`. A SIGCHLD with that flag fails its `flock` with `EINTR`, and if it does not check, it loses an update and ends with 0. Without such a handler, no other signal ends the wait.

**Cause.** The wait polls, and `files/src/rank/locks.rs` asks only how SIGALRM is handled. No fix has been tried.
