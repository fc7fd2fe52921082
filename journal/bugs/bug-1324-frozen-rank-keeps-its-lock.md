# B1324: A frozen node's rank keeps a lock file, and the job hangs in silence or stops with 65 (fixed within one kernel)

**Found by** independent testing of the clients.

- **Promise.** P14 (recovery needs nobody), P22 (whatever holds things up is named), P16 (an old machine counts for nothing).
- **How it shows.** A rank holds `flock` on a lock file that was there before the job, and that nobody writes. Its node freezes (SIGSTOP to the group), and is given up.
  - The lock was taken after the commit: "running again from snapshot 1", and then nothing for the 170 s that the script waits. No warning, no `job_stalled`. The restored rank polls for the lock.
  - `held`, taken before the commit: two minutes of "still restoring", which does not name the lock, then 65: `another process has held its lock for two minutes`.
- **How often.** BROKEN 2 of 2 in each form, on local nodes. **Control** (SIGKILL for SIGSTOP): HELD 1 of 1 in each form. It also held (4 of 4) when the job had made the lock file since its start, and once when it wrote to the locked file.
- **Not run** on a file server. By reading, a client that is frozen or cut off from the job but not from the server keeps its locks there too, as does a dead NFS 3 client.
- **Cause.** The rollback gives a locked file a new inode (crates/node/undo/src/rollback/contents.rs:128), but only looks at files that it has records of. A lock "has nothing to undo" (recorder/mod.rs:517) and leaves none. The frozen rank is in no call, so the gate does not kill it.
  files/src/rank/locks.rs:46-63 then waits with no limit and no warning, and `Held::take_again` for two minutes.
- **Fix.** Before its first file lock, a process leaves a lasting mark on the gate. A restore on the same kernel kills all that have one, once no call is in flight. It costs one lock for each such process.
- **What remains.** A frozen machine that the file server still counts as alive keeps its locks, and so does a child that has only inherited one. A restored rank that has waited for 30 s now names the file and the cure.
  A new inode would free the lock from afar, but would also take it from an outsider who rightly holds it, so that was not built.
  A kernel timer could kill a frozen holder, but also every rank that a batch system has suspended or a debugger has stopped. Its machine cannot tell these apart, since nothing of the job runs there.
- **Tests.** Both forms of `b1324_frozen_rank_keeps_its_lock.py`. `b1324_frozen_machine_keeps_its_lock.py` shows what remains.
