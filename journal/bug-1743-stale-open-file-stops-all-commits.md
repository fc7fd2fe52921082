# B1743: On NFS, an open file that another client had replaced stopped all commits

**How it showed.** Rank 1 read `restart` and left it open. Rank 0, on another machine, renamed the next one over it. After one more commit, every snapshot was given up with
`cannot note its open files: Stale file handle`. A plain run is not harmed, since it never uses the descriptor again.

**Cause.** A server forgets a file with its last name. The cut took every file without a name for one whose status and bytes could be had.

**Fix.** `files/src/rank/gone.rs` has one rule for descriptors, mappings and the working directory. Such a thing is gone if the server says `ESTALE` of it, and also answers that its
name leads to nothing or to another file. Without the second half, a snapshot during an outage would make the outage last through every restore.

- A descriptor comes back as a stand-in that gives `ESTALE`, keeps its offset, and can be closed. If the server still serves the file, as with NFS 4, it comes back as a copy.
- A mapping is left to the image, as in [B46](bug-046-unreadable-pages.md).
- A working directory is made, entered and removed again.
- A call of the program's on any of these gets `ESTALE`, and causes no rollback.

The question comes before the search for a name, because the server may have given the inode number to the file that has the name now.
The first version took a file for readable if its first byte was. That failed its test, since the byte came from the cache.

**Test.** `tests/known-issues/fixed/b1743_open_files_are_gone_from_their_server.py`, on FUSE, through two losses. Its form `outage` guards the second half of the rule.

**Cost.** Before each pause, one more request to the server for each open or mapped file there. A file that NFS 4 still serves is copied in each pause.
A rank with a stand-in makes one more system call for each read or write.

**What remains.** A program that inherits a stand-in gets `EBADF` in place of `ESTALE`. A file that NFS 4 still serves and that is open for writing, or a shared mapping that may be written, still gives snapshots up.
The first version saved those too, but ranks that share one would each have come back with a copy of their own. That guard has no test.

**Found by** independent testing on Linux's NFS.
