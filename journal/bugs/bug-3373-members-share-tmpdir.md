# B3373: Two members share a scratch file (fixed)

**Found by** independent testing of moved runs. Both made `$TMPDIR/scratch.$$` on one machine, and ended with 0 and mixed data.

**Cause.** Copies keep the process ids, and only the files that existed at the suspension were checked.

**Fix.** The first copy claims the directory until it is over. Another moves to its command's `$TMPDIR`, or is refused if that is the same. The ranks cannot be led out of a `$TMPDIR` that is shared, or that holds
the run. There a copy claims each name before it makes that, and ends with 2 before it changes one of another's (`name_claims.rs`). Claiming the whole directory would have made every such ensemble take turns.

**Test.** `members_reach_only_their_own_files_by_any_way_and_so_does_their_next_job` and `no_copy_uses_the_temporary_files_of_a_suspended_one` in `tests/tests/lifecycle/moving.rs`.
