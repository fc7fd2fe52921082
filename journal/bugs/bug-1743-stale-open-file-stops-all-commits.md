# B1743: On NFS, an open file that another client has replaced stops all commits (open)

**How it showed.** Rank 1 read `restart` and left it open. Rank 0, on another machine, renamed the next one over it. After one more commit, every snapshot was given up with
`cannot note its open files: Stale file handle`. A plain run is not harmed, since it never uses the descriptor again.

**Cause.** A server forgets a file with its last name. The cut took every file without a name for one whose status and bytes could be had.

**A fix was built, and taken out.** c20d35d0 took a file for gone if the server said `ESTALE` of it, and its name led to nothing or to another file. A descriptor came back as a stand-in that gives
`ESTALE`, or as a copy if NFS 4 still served the file. That carried files which are only read through losses. But independent testing of it found two wrong results with 0 on NFS 4.2, both with a removed file
that is still written: a snapshot parted a shared mapping from it (B1970), and a restore gave each rank its own copy (B1971).

449a5000 gave such snapshots up, and both cases still ended wrongly with 0: a later write did not arrive. The likely cause is that the journal's own `ESTALE` was handed to the program, though the server would
have taken the write. Without the fix the first case fails loudly. A next attempt should cover only descriptors and mappings that cannot write, and leave the errors of calls alone.

**Test.** `open/b1743_open_files_are_gone_from_their_server.py` among the known issues, on FUSE.

**Found by** independent testing on Linux's NFS.
