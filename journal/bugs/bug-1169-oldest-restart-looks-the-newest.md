# B1169: A rollback makes the oldest restart file look the newest (partly fixed)

**Found by** independent testing with real programs and their habits.

**How it showed.** A model keeps its three newest restart files, and tells their age by `ctime`. Lost work had deleted the oldest. The rollback brought it back as the newest, the model went on from it, and the run ended with 0.

**Cause.** Giving a file its name or its bytes back moves its time of change, which nobody can set. The notes of [B12](bug-012-tar-sees-its-file-change.md) covered only pins.

**Fix.** The record of a file or directory has the time that the job was shown. The rollback notes that in `times/`, beside the time that it has left, and `stat` shows the first for as long as the file has the second.
The pins of the epochs that it has undone are now removed one by one, as a commit's are, since that moves the time once more.

**Not chosen.** One note for both pins and rollbacks. The replay of reads takes a pin's note for proof that nobody has edited an input, and a rollback proves no such thing.

**Cost.** One more link in the journal for each file and directory that a rollback touches. After a restore, `stat` makes up to two `readlink` calls for a file whose two times differ.

**The whole fix.** That left out file servers, spares, files that were open at the cut, and files with several names or in a renamed directory. One note now serves the program for pins, rollbacks and files from a snapshot
(`undo/src/shown.rs`), and the notes that prove an input unchanged stay apart.
- The note has no name in it. The name was there for a rename within the tick of the pin, so the job's own rename, link or change of attributes now removes the note.
- A network client cannot look at a file after removing its pin without keeping it open, which makes NFS rename it. So a note holds up to its own time of modification, which the server's clock sets.
- The note is written before the pin comes or goes, so no other process sees the kernel's time in between.
- For a file that was open at the cut, the rollback had taken the time from after the pin (B1394).
- Two pins of one file that came or went at once each took the other's time for the job's, so they take turns, by a lock, also on a file server. Independent testing had seen the time move in about one restore of seventy.
  This race is the likely cause, but only the race itself was reproduced (`pins_that_come_and_go_at_once_leave_the_time_alone`).
- `chown` had no record, so lost work's moved the time for good. It is now journalled like `chmod` (B2542).
- A piece has the time of each of its files.
- A record and a piece have the time of birth too. The table of inode numbers maps that of the new inode to it.

**Cost, not timed.** About eight more calls for each pin that comes or goes, which on a file server are requests. There a commit also lists the epoch that it removes, and a `stat` of a file that has changed
since the job began, and was not last written, makes up to four more requests.

**A full disk, and a server without locks.** The file `times/lock` has 16 KiB set aside, and a note for which no link can be made goes into one of its 512 slots (`undo/src/spare_notes.rs`). Each look that finds no link costs one more `stat`.
Where a lock is refused, a turn is a name that only one process can make. Each has a unit test, but neither has run on a disk that was really full or on such a server.
Stopping the job at a lost note was not chosen: `stat` does not tell whether a program reads that field, so every job would stop after a full disk.

**Left as it is.** The kernel's time shows if more than 512 notes find no room at once, if the file system cannot set blocks aside, or if a program deletes a note. No reserve has room for any number of files. A holder that is frozen for a second loses its turn.
An input that each machine has of its own has that machine's time, as under `mpirun`.

**Tests.** `nor_does_a_rollback_move_it`, and `restored_status.rs`, whose file server is FUSE. None runs on NFS.

**Waiting for room** was thought through and not built. Most notes are needed when a commit removes a pin, and that is what frees a full disk. A job that deletes files to make room would wait for ever too.
`b1169_more_notes_than_room.py` shows the rest.
