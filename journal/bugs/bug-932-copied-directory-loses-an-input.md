# B932: In a copy of an own directory, an input that the lost work had renamed does not come back

**How it showed.** After a snapshot the model renamed an input. The job was killed, and its directory was replaced by its `cp -a`. The rollback set the file aside and did not put it back. The next restore went on without it, and the job ended with 0.

**Cause.** The 0 came from [B933](bug-933-second-restore-forgets-its-doubts.md). In a copy, no inode is the one that the records name. The rollback then counted on the snapshot to have the file, and it has only those that the job had changed by then.

**Fix.** In a copied journal, the copy of its pin serves for a file that the job has not written. It is compared with the snapshot's hash as any input is. That costs one copy of the file.

**Test.** `b932_copied_directory_loses_a_removed_input.py`.

**Found by** an independent tester who attacked the fix of B682.
