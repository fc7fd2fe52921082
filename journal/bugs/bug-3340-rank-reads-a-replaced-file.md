# B3340: On NFS, a rank used a file that another machine had replaced or removed (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** With no failure and no snapshot, rank 1 read the old version of a file that rank 0 had renamed a new one over, or wrote into a file that rank 0 had removed. The job returned 0.

**Cause.** A client keeps a name until the server says that its inode has gone. The journal's pin kept that inode alive.

**Fix.** Before every call that takes a path, and before `exec`, each file and symbolic link on the path is looked up again if it has changed since the journal was made (`cached_names.rs`). The libraries that the loader opens at a program's start are not covered.

**Test.** `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`.
