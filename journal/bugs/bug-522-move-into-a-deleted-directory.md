# B522: After a restore, a move into a deleted directory failed with another error

**How it showed.** In `files_at_random on_machines_own_disks`, with seed 497833, a `renameat` into a deleted directory gave `EXDEV`, where a plain run gets `ENOENT`.

**The cause.** A restore makes a deleted directory again in the journal. Moving anything but a regular file out of the job's files is answered with `EXDEV`, and this passed for that.

**The fix.** If the directory has been deleted, the kernel answers.

**The test.** `a_move_into_a_restored_deleted_directory_fails_as_in_a_plain_run` in `tests/tests/files/habits.rs`.

**What it cost.** Nothing.

**Found by** `files_at_random`, run with other seeds or faults than the test suite's.
