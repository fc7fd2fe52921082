# B3443: `confirm` vouches for the next segment's unsaved work (fixed)

**Found by** independent testing of the operator's commands.

**How it showed.** A look that began in one segment of a chain and ended in the next was confirmed at once.

**Cause.** The run was found once, and its end with 0 confirmed whatever had been seen.

**Fix.** After the look, `confirm` finds the run again, and looks anew if another has begun.

**Test.** `tests/known-issues/fixed/b3443_confirm_answers_for_the_next_segments_unsaved_work.py`.
