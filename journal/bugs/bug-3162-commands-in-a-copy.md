# B3162, B3163: `files --settled` and `verify` look at the original (fixed)

**Found by** independent testing of moved runs. In a copy that had not run, they listed the original's files and judged its snapshots.

**Cause.** They trusted the copied `config.json`.

**Fix.** They stop with 2 until the job has been resumed in its new place.

**Test.** `no_command_looks_at_the_original_for_a_copy_that_has_not_run` in `tests/tests/lifecycle/moving.rs`.
