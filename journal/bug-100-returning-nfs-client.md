# B100: A returning NFS client overwrites a shared log, or sends a rename again (open)

**How it shows.** A client that was cut off sends its cached writes, or an unanswered rename or delete, after the rollback. The case in `tests/known-issues` holds an
`unlink` inside the kernel, as such a client does, until the job has been restored. It then deletes the finished file, and the job ends with 0. It has not been run on
real NFS.

**The cause.** A rollback escapes late writes by giving the file a new inode. It cannot do that for a file whose other names it does not know, nor for a log that others
hold open. A late rename or delete names a directory and an entry, and the job's directories have to stay the same for everybody else.

**What has been fixed.** Since [B13](bug-013-thawed-writers.md), no call *begins* after the lease has ended. That covers a machine that was suspended to memory or disk: leases and their
timers go by `CLOCK_BOOTTIME`, which runs on, and the timer fires before the thread does anything else.

**Why the rest cannot be fixed on the client.**

- A request that is queued in the client's kernel, or is on the wire, runs no code of ours again. Cached writes are sent even if their process has been killed.
  NFS has no field in a request by which the server could refuse it as out of date, and leaves the client's credentials valid. Lustre and GPFS do evict such a client.
- The surviving machines cannot notice it and repair it, since the client may return after the job has ended.
- They cannot wait for it either: a machine that is cut off looks like a dead one, so no job would survive a death.
- A virtual machine that is paused with its clocks standing still has no way to learn that time has passed. Asking the ledger before each write only moves
  the window to between the answer and the write.

**Left open.** All of those. Power such a machine off, or take it out of the server's exports, before it can reach the server again.
