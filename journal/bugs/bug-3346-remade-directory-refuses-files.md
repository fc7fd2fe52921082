# B3346: On NFS 3, a directory that another machine had made anew refused new files (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** `creat` and `mkdir` failed with `ENOENT`, with no failure.

**Cause.** The kernel answers `ESTALE` by looking the path up again. cutline made the call through a descriptor of the cached directory, where the kernel cannot.

**Fix.** `Place::find` asks the server whether the directory is still there, and otherwise has every part of the path looked up again. Creations, removals, links and renames all begin there.

**Test.** `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`.
