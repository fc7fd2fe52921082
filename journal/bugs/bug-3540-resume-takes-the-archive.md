# B3540: With `--resume`, a copy empties its original's archive (fixed)

**Found by** independent testing of the [new rules for moves](../old-names.md).

**Cause.** A free old name passed for an original that had gone, though the guide now has it put aside.

**Fix.** The original is looked for by its identity beside the old name.

**Test.** `a_copy_of_a_job_that_has_written_outside_its_directory_is_refused_and_a_move_is_not` in `tests/tests/lifecycle/moving.rs`.
