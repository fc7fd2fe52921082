# B961: An input that is delivered to a replaced disk stops the job at a second restore (fixed)

**How it showed.** A job resumed on a new disk, and a script then delivered an input there. A rank died before the next snapshot, and the run stopped with 65.

**Cause.** The fix of [B933](bug-933-second-restore-forgets-its-doubts.md) brought it, and is kept, since that bug gave a wrong result. The second restore compares the disk as it is now with the snapshot's inventory, which lacks that file.

**Fix.** A restore that brings a block to a disk notes there which paths it doubts. The very next restore, on the same machine and with the same journals, takes any other file in those directories for a delivery.
That costs two syncs. The test is `b961_second_restore_doubts_a_delivered_input.py`.

A new command does the same for a name that the snapshot does not have (the form `resumed`). Any other file may have been put back from a stale copy.

**Left as it is.** A delivery is still doubted by a restore that follows an attempt which was given up before it had left the note.

**Found by** an independent tester who attacked the fix of B933.
