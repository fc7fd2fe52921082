# B792: After a power cut, redone work finds a file that the lost work made later

**How it showed.** The extended check of the promises, seed 85011. After a power cut and a restore from the beginning, a rank found a file in a directory that it had just made, and the job computed other bits.
That run stopped with 65 a few steps later. The case that was made from it ended with 0 and a wrong result.

**The cause.** The job makes `a/f`, and a snapshot is cut that never commits. The job reads and overwrites the file, has `a` and `b` change places, and reads it as `b/f`.
The power cut takes the notes that say whose file it is, so the rollback goes by the logs of the reads. For the second epoch the file is somebody else's. The rollback asks whether an earlier epoch has made it, but by its path,
which by then leads into the other directory. So it passes for a delivery, and is put back under `b/f` when the redone work first looks there. [B766](bug-766-own-file-in-a-swapped-directory.md) mended another use of such a path.

Only a look that is not replayed finds it: one whose note the power cut has taken, or one by a new command that begins the job again. That would explain why the same program held with a commit before all this.

**The fix.** The rollback asks by the directory's identity and the name: those in the file's own record if the job has changed it, and otherwise those in the log of the read.

**The test** is `nor_is_one_that_it_had_made_before_a_cut_whose_snapshot_has_not_committed`, in `crates/node/files/tests/power_cuts`. It also reads the file through a symbolic link.

**Cost.** None.

**Found by** the check of the promises.
