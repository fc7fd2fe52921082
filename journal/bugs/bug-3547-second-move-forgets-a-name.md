# B3547: Moving a later job drops the names of the earlier one (fixed)

**Found by** independent testing of the [new rules for moves](../old-names.md).

**Cause.** The note stayed beside the old name.

**Fix.** A move takes it along.

**Test.** The tester's script, which is not part of the project.
