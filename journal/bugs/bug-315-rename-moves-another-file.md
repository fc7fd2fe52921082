# B315: A rename that raced with another rank's was taken for a script's doing

**How it showed.** `whatever_was_done_after_the_cut_is_undone_and_so_is_all_the_rest` failed in 2 of 143 runs: after a rollback, a rank could not
journal a `rename`, because "another program has taken it". There was no other program.

**The cause.** A rank that renames a file to a watched name pins it there afterwards. It pinned the file that it had seen under the old name. If
another rank had replaced that just before the call, another file had arrived. That was set aside as a script's, the first was linked in its
place, and the rank failed. A backtrace from the putting back showed this. A first guess, two renames to one name at once, was tried and was wrong.

**The fix.** If the name leads to another file than the rank has seen, the watch on it ends.

**The test.** The same one. No test forces the timing.

**What it cost.** A script that replaces the file in the instant after the rename is not noticed, as in a plain run.

**Found by** the test suite.
