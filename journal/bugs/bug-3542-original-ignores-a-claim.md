# B3542: The original shares a member's scratch file (fixed)

**Found by** independent testing of the [new rules for moves](../old-names.md).

**Cause.** A job that had not been moved did not look for a claim on `$TMPDIR`.

**Fix.** It now respects one.

**Test.** `no_copy_uses_the_temporary_files_of_a_suspended_one` in `tests/tests/lifecycle/moving.rs`.
