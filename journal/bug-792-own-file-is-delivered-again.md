# B792: After a power cut, redone work finds a file that the lost work made later (open)

**How it showed.** The extended check of the promises, seed 85011. After a power cut and a restore from the beginning, a rank found a file in a directory that it had just made, and the job computed other bits.
That run stopped with 65 a few steps later. The case **ends with 0 and a wrong result**.

**The cause,** from reading the code. The job makes `a/f`, and a snapshot is cut that never commits. The job reads and overwrites the file, has `a` and `b` change places, and reads it as `b/f`.
The power cut takes the notes that say whose file it is, so the rollback goes by the logs of the reads. For the second epoch the file is somebody else's. The rollback asks whether an earlier epoch has made it, but by its path,
which by then leads into the other directory. So it passes for a delivery, and is put back under `b/f` when the redone work first looks there. [B766](bug-766-own-file-in-a-swapped-directory.md) mended another use of such a path.

With a commit before all this, the same program held in ten runs of ten. It is not known why.

**Left open.** The last check found it, and no fix has been built. It would ask by the directory in which the file was read, which the log now has. The case is `b792_own_file_is_delivered_again.py`.
