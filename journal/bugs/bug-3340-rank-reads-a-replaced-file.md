# B3340: On NFS, a rank used a file that another machine had replaced or removed (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** With no failure and no snapshot, rank 1 read the old version of a file that rank 0 had renamed a new one over, or wrote into a file that rank 0 had removed. The job returned 0.

**Cause.** A client keeps a name until the server says that its inode has gone. The journal's pin kept that inode alive.

**Fix.** Before every call that takes a path, and before `exec`, each file and symbolic link on the path is looked up again if it has changed since the journal was made (`cached_names.rs`).

**Libraries.** The loader opens a program's libraries before any code of ours runs, so one that another machine had replaced was loaded in its old version, with exit code 0. That was reproduced on NFS 4.2, where the plain run was right.
The job now lists each name with `.so` that it takes from a file, for as long as the pin lasts (`undo/src/libraries.rs`), and each `exec` first asks the server about those. That costs about four requests for each `exec`, and two for each such library.
Following the loader's search instead would have meant reading every library's dependencies and `ld.so.cache`. Starting the program again once it is seen to have an old library would run constructors twice.
A library whose name lacks `.so` is not covered, and nor is one that a program outside the job replaces.

**Test.** `ranks_replace_and_remove_what_the_other_uses_and_holds`, and `a_program_does_not_load_a_library_that_another_client_has_removed`, in `make test-nfs`.
