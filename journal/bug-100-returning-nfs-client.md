# B100: A returning NFS client overwrites a shared log, or sends a rename again (open)

**How it shows.** It was found by reading, and has not been reproduced. A client that was cut off sends its cached writes, or an unanswered rename, after the rollback. A suspended machine can outlive its lease.

**The cause.** A rollback escapes such writes by giving the file a new inode, which it cannot do for a file with several names or a log that others append to.

**Not fixed. What is left to try:** Reproduce it on the emulated NFS machines, and show which cases only the server could fence.
