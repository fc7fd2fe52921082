# B693: A child that was being started could keep an own disk's lock

**How it showed.** `deleted_files_that_fill_the_disk_do_not_keep_out_the_commit_that_frees_them` failed once with a full disk, among the other tests of its file as threads of one process.
Alone it passed 48 times in 48.

**The likely cause.** After a commit, the agent makes room for the next snapshot's notes only if it gets the disk's lock without waiting. It released that lock by closing it. A child
that another thread has just forked shares the lock until its `exec`. That this was what happened in the failed run has not been shown.

**The fix.** The lock is released before it is closed.

**The test.** `a_child_that_has_inherited_the_lock_does_not_keep_it` in `crates/node/files/src/agent/disk.rs`.

**Cost.** One system call.

**Found by** the test suite.
