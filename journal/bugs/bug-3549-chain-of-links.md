# B3549: A chain of two links has a whole copy refused (fixed)

**Found by** independent testing of the [new rules for moves](../old-names.md).

**Cause.** Only the first link was led to the new place for the check.

**Fix.** Each on the way is.

**Test.** The link `previous` in the model of `tests/tests/lifecycle/moving.rs`.
