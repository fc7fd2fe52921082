# B3542: The original shares a member's scratch file (fixed)

**Found by** independent testing of the [new rules for moves](../old-names.md).

**Cause.** A job that had not been moved did not look for a claim on `$TMPDIR`.

**Fix.** It now respects one.

**Test.** The tester's script, which is not part of the project.
