# B1570, B1572: The refusal of a hard link stops `git clone`, and its cure skips a rollback (fixed, never released)

**Found by** independent testing of the fix of [B1500](bug-1500-edge-of-a-travelling-tmpdir.md).

**How it showed.** Programs that copy a file if they cannot link it stopped with 2. A resume with the advised `--shared "$TMPDIR"` passed over that directory's journal, and ended with 0 and doubled data.

**Fix.** Such a link failed with `EXDEV`, and [is now made](bug-1168-temporary-files-stay-behind.md). A job whose `$TMPDIR` travels goes on so, whatever a later `--shared` says.

**Cost.** A program that writes through such a link has to have `--shared "$TMPDIR"` from its start.

**Tests.** `a_hard_link_across_the_edge_is_made_and_undone` and `lost_work_is_undone_though_the_next_command_calls_the_directory_shared`.
