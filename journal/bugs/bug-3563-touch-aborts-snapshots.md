# B3563: One `touch` of the program aborts a row of snapshots (fixed)

**Found by** independent testing of the fix of B3130.

**How it showed.** With 24 ranks, five snapshots in a row aborted at a mapped file that had "changed while it was being saved".

**Cause.** Each library was looked at once for life, so the writer compared it with a time from long before the cut.

**Fix.** Each is looked at again while a snapshot is prepared. That costs one `stat` for each library outside the system's directories, before the pause.

**Test.** `fixed/b3563_touching_the_program_aborts_many_snapshots.py`.
