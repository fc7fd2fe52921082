# B139: Python's `rmtree` failed after a loss, with "Cannot call rmtree on a symbolic link"

**How it showed.** Ranks that removed a directory at each step were killed at random, and one of them ended with that exception.

**The cause.** `rmtree` compares a directory's `lstat` with the `fstat` of its descriptor. The cut had come between the two, and the rollback had made the
deleted directory again, with another inode number. Every restore of that snapshot would have failed likewise.

**The fix.** If a rank's last `stat` before the cut was of a directory's name, that directory keeps its number in the restored rank.

**The test** is `a_directory_keeps_its_inode_number_from_a_stat_before_the_cut_to_an_fstat_after_it` in `files`.

**Left open.** Other directories that are made again have new numbers, and so has this one if another thread has made a `stat` in between.
