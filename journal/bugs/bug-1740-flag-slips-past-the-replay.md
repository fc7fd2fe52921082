# B1740: A flag that comes during a redone look is not hidden

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A script delivered while a polling loop was being redone. The model saw the flag early, got the old forcing with it, and returned 0.

**Cause.** An absent name needs no hiding, so the call was made as it is. The file came between those two.

**Fix.** A call that has succeeded is judged again, in the operation that counts it. An open does so before it uses up the note of the file's bytes. A `chdir` cannot be taken back, and stops the run.

**Cost, counted and not timed.** None without a loss.

**Test.** `fixed/b1740_flag_slips_past_the_replay.py`.
