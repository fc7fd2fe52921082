# B146: A restored rank changed its id at `exec`

**How it showed.** A wrapper was restored, and then ran `exec`. The new program had another process id than the wrapper.
Since [B60](bug-060-old-ids.md) its scripts still saw the old one as `$PPID`, so a file that was named after the id
had two names.

**Cause.** `CUTLINE_RANK_IDS` was passed through the rank's own `exec` too, but only its children read it.

**Fix.** The rank reads it as well, and gives its main thread the old id, as a restore does.

**Test.** `a_restored_rank_keeps_its_id_across_exec` in `process_habits.rs`. It restores the rank before and after the
`exec`.

**Cost.** None.

**The parent's id changed too,** so the variable now holds both pairs of ids. The test is
`a_restored_rank_keeps_its_parent_across_exec`.

**Found by:** not recorded.
