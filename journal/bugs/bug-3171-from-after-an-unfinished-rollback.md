# B3171: `--from` is refused after an unfinished rollback (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** A resume ended in the middle of its rollback. `--from 1` then blamed another program for the files.

**Cause.** The rollback withdraws the claims of the epochs that it undoes. Those of earlier epochs stay, and do not fit files that are halfway back.

**Fix.** The rehearsal first finishes that rollback. Excusing such names instead could have hidden a file that was really taken. This covers the shared files, and not those on a node's own disk.

**Test.** `tests/known-issues/fixed/b3171_from_after_an_unfinished_rollback.py`.
