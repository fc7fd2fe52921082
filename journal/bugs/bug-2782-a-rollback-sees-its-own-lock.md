# B2782: On NFS, a restore warned that closed files were open or locked (fixed)

**Cause.** The rollback looked for other processes' locks by taking a `flock` and then asking for record locks. NFS makes a record lock of a `flock`, so the rollback found its own.

**Fix.** It asks for record locks first, and warns only of what it finds then or of a `flock` that is refused.

**What did not change.** The false finding had also made every such file a new inode, ever since the first rollback. So a repair in place has never run on NFS, where other clients may have the file open or in
their caches. The file is therefore still made anew wherever the rollback can see its own lock.

**Test.** `a_client_is_killed`, in `make test-nfs`.
