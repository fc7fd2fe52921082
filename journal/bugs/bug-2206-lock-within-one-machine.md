# B2206: The lock on `--dir` holds within one machine only (fixed)

**Found by** reading how GPFS and Lustre lock, and shown on two FUSE mounts of one directory.

**How it showed.** A second machine's `--fresh` destroyed the commit of a running job. Without `--fresh`, both commands restored the job again and again.

**Cause.** The lock was a `flock`. That stays within one machine on GPFS, under Lustre's `localflock`, under NFS's `nolock`, and on many FUSE file systems.

**Fix.** There are two parts.

- `file_lock.rs` in the agent takes a record lock together with the `flock`. GPFS shares those. The command, `prune`, the look at whether a `--dir` is in use,
  and the archive's stores all use it.
- `dir_lock.rs` in the command needs no locks. On any file system that is not a machine's own, the holder changes the length of a file in `holders/` every
  two seconds. A command that finds the file of a machine whose locks it may not see watches it. If it changes, the command stops with 2. After ten still seconds the
  holder counts as dead. A holder that was only frozen finds its file gone and another in its place, and ends at once.

**What was tried.** Record locks alone would not have cured the case, since a FUSE server that does not forward locks keeps both kinds within one mount.
Refusing every mount whose locks are not known to be shared would have refused most FUSE file systems, also for one machine. The first heartbeat set
only the file's time of modification, and the test failed: through bindfs that time did not change.

**Cost.** After a crash, a command on another machine, or after a reboot, waits ten seconds if `--dir` is on a shared file system other than NFS with its locks.

**What is left.** Neither GPFS nor Lustre was at hand. Where no lock is shared, a holder that is frozen for ten seconds can be taken over, and has up to two
seconds to run when it wakes. A holder that starts on a full disk has no heartbeat. The archive's stores there rely on the coordinator's orders, as they do
where there are no locks at all.

**Tests.** Two in `tests/tests/launch/starting.rs`, and the unit test in `file_lock.rs`.
