# B1570, B1572: The refusal of a hard link stops `git clone`, and its cure skips a rollback (fixed, never released)

**Found by** independent testing of the fix of [B1500](bug-1500-edge-of-a-travelling-tmpdir.md).

**How it showed.** Programs that copy a file if they cannot link it stopped with 2. A resume with the advised `--shared "$TMPDIR"` passed over that directory's journal, and ended with 0 and doubled data.

**Fix.** Such a link fails with `EXDEV`, as wherever `$TMPDIR` has a disk of its own. A job whose `$TMPDIR` travels goes on so, whatever a later `--shared` says.

**Cost.** A program that needs such a link has to have `--shared "$TMPDIR"` from its start. One that copies instead has two files, where `mpirun` gave it one.

**Tests.** `a_hard_link_across_the_edge_fails_as_between_two_file_systems_unless_the_directory_is_shared` and `lost_work_is_undone_though_the_next_command_calls_the_directory_shared`.
