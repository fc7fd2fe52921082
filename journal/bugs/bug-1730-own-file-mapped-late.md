# B1730: A job that maps its own file long after opening it stops after a loss

**Who found it.** Independent testing of the fixes to the replay of reads.

**How it showed.** A job opened its file, appended to it, and mapped it after a commit. A loss stopped it with 65, with no script there.

**Cause.** The fix of [B982](bug-982-open-input-grows.md) took any change between an open and a mapping for an outsider's.

**Fix.** That counts only if the redone work has another version than the one that was mapped. It costs nothing.

**Test.** `fixed/b1730_own_file_mapped_late_stops_the_run.py`.
