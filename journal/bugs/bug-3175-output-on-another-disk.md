# B3175: A renamed run with output on another disk resumes nowhere (fixed)

**Found by** independent testing of moved runs. The move failed with `EXDEV`.

**Cause.** Files were staged in the journal, and renamed from there. A move that had begun was not found again under the old name.

**Fix.** They are staged on their own file system, before the first change. A move that has begun is finished under any name.

**Test.** `a_move_shows_the_times_numbers_and_attributes_of_the_cut_also_on_another_disk` in `tests/tests/lifecycle/moving.rs`.
