# B3540: With `--resume`, a copy takes and empties the archive of its original (fixed)

**Found by** independent testing of moved runs.

**How it showed.** The copy ended with 0, and the spin-up was lost. The new rule for old names had caused it.

**Cause.** An original that had given up its name counted as gone.

**Fix.** It is looked for by its identity beside that name. A copy that is put at the old path itself still counts as the original.

**Test.** `fixed/b3540_resume_lets_a_copy_take_the_originals_archive.py`.
