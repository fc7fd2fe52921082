# B3373: Two members share a scratch file (fixed)

**Found by** independent testing of moved runs. Both made `$TMPDIR/scratch.$$` on one machine, and ended with 0 and mixed data.

**Cause.** Copies keep the process ids, and only the files that existed at the suspension were checked.

**Fix.** The first copy claims the directory until it is over. Another moves to its command's `$TMPDIR`, or is refused if that is the same. A `$TMPDIR` on a file server, or one that holds the run, is not claimed.

**Test.** `members_reach_only_their_own_files_by_any_way_and_so_does_their_next_job` in `tests/tests/lifecycle/moving.rs`.
