# B1743: On NFS, an open file that another client has replaced stopped all commits (fixed, unless the holder has made the file itself since the last snapshot)

**How it showed.** Rank 1 read `restart` and left it open. Rank 0, on another machine, renamed the next one over it. After one more commit, every snapshot was given up with
`cannot note its open files: Stale file handle`. A plain run is not harmed, since it never uses the descriptor again.

**Cause.** A server forgets a file with its last name. The cut took every file without a name for one whose status and bytes could be had.

**The first fix was taken out.** c20d35d0 took a file for gone if the server said `ESTALE` of it, and its name led to nothing or to another file. That carried files which are only read through losses. But independent testing found two wrong results with 0 on NFS 4.2, both with a removed file
that is still written: a snapshot parted a shared mapping from it (B1970), and a restore gave each rank its own copy (B1971). 449a5000 gave such snapshots up, and a later write still did not arrive. The likely cause is that the journal's own `ESTALE` was handed to the program, though the server would
have taken the write.

**The second fix** takes c20d35d0 back without those parts.
- A read-only descriptor comes back as a copy if the file can still be read, and otherwise as a stand-in that gives `ESTALE`. A mapping that cannot store to the file is left to the image, and a working directory comes back deleted.
- A descriptor or a mapping that could write gives the snapshot up, with a message that names the file and the cure.
- No error of a call is changed. If the journal meets `ESTALE`, the rank fails loudly, as before.
- The server is asked before the pause, and in the pause only if that has found a gone file.

**Not chosen.** Stopping with 65 when a restored descriptor is read: NFS 4 still serves the file, so an ordinary loss would have stopped a sound job. Refusing a writable one with 2: the program may be about to close it.

**The third fix** keeps the server from forgetting the file. The job's rename has pinned it, and each cut at which it is still open gives it a pin in the new epoch. It is then saved like any deleted open file, also for a child.
A file that is new in its epoch gets no pin when it is removed, so a process that opens one for reading and writing leaves a note, and it then does.

**Left.** Nothing commits while a rank holds a file for writing that another program has removed from another machine. The same goes for a file that is new since the last snapshot, if its holder has created it or can only write to it.

**Test.** `fixed/b1743_open_files_are_gone_from_their_server.py` among the known issues, also with `outage` and `writing`, and `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`.

**Found by** independent testing on Linux's NFS.
