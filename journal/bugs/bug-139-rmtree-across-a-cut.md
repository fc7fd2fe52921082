# B139: Python's `rmtree` failed after a loss, with "Cannot call rmtree on a symbolic link"

**How it showed.** Ranks that removed a directory at each step were killed at random, and one of them ended with that exception.

**The cause.** `rmtree` compares a directory's `lstat` with the `fstat` of its descriptor. The cut had come between the two, and the rollback had made the
deleted directory again, with another inode number. Every restore of that snapshot would have failed likewise.

**The fix.** The last 32 directories that a rank has looked at by name keep their numbers in the restored rank, if the names still led to them at the cut. At first only the very
last did, and any other thread's call undid that.

**The tests** are `a_directory_keeps_its_inode_number_from_a_stat_before_the_cut_to_an_fstat_after_it` and
`a_directory_keeps_its_inode_number_though_other_calls_come_between_its_stat_and_the_cut` in `files`.

**The cost.** Up to 32 calls of `stat` before each cut, outside the pause.

**Left open.** Other directories that are made again have new numbers, as the case in `tests/known-issues` shows. On a disk with another device number only the very last keeps
its own, since it then looks like a mount point.

**Found by:** not recorded.
