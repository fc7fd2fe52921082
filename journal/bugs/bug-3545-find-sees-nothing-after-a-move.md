# B3545: After a move, `find $PWD` and `tar $PWD` see nothing (fixed)

**Found by** independent testing of moved runs.

**How it showed.** A wrapper joined its history files with `find $PWD`, and ended with 0 and an empty result. The new rule for old names had caused it.

**Cause.** The old name is a symbolic link, and those tools do not follow a link that they are given.

**Fix.** A look or an open that ends at an old name follows it. `readlink` still tells the truth, so that resolved paths have the name that lasts.

**Test.** `fixed/b3545_find_sees_nothing_in_a_moved_run.py`.
