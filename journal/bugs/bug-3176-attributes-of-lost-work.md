# B3176: A move keeps the lost work's extended attributes (fixed)

**Found by** independent testing of moved runs. Inputs that were marked as done were skipped.

**Cause.** Attributes were only added.

**Fix.** The surplus is removed.

**Test.** `a_move_shows_the_times_numbers_and_attributes_of_the_cut_also_on_another_disk` in `tests/tests/lifecycle/moving.rs`.
