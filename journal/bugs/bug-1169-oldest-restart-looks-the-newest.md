# B1169: A rollback makes the oldest restart file look the newest (fixed on local disks)

**Found by** independent testing with real programs and their habits.

**How it showed.** A model keeps its three newest restart files, and tells their age by `ctime`. Lost work had deleted the oldest. The rollback brought it back as the newest, the model went on from it, and the run ended with 0.

**Cause.** Giving a file its name or its bytes back moves its time of change, which nobody can set. The notes of [B12](bug-012-tar-sees-its-file-change.md) covered only pins.

**Fix.** The record of a file or directory has the time that the job was shown. The rollback notes that in `times/`, beside the time that it has left, and `stat` shows the first for as long as the file has the second.
The pins of the epochs that it has undone are now removed one by one, as a commit's are, since that moves the time once more.

**Not chosen.** One note for both pins and rollbacks. The replay of reads takes a pin's note for proof that nobody has edited an input, and a rollback proves no such thing.

**Cost.** One more link in the journal for each file and directory that a rollback touches. After a restore, `stat` makes up to two `readlink` calls for a file whose two times differ.

**Left open.** The kernel's time is still shown:
- for a file that was open at the cut, once the job has closed it (B1394, `limits/b012_restore_moves_the_time_of_change.py`);
- on a file server, where pins leave no notes either;
- for a file that is made from a snapshot, on a spare's own disk;
- for a file with several names, or in a directory that the job renames, once a pin has come or gone under another path.

**Test.** `nor_does_a_rollback_move_it`.
