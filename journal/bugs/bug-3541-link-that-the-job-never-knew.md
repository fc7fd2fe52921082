# B3541: Pointing a link elsewhere stops a moved run (fixed)

**Found by** independent testing of the [new rules for moves](../old-names.md).

**Cause.** The resuming shell's `$PWD` counted as an old name.

**Fix.** Only the first command's does, since a restored program has no other.

**Test.** `only_whole_directories_are_replaced` in `moves.rs`.
