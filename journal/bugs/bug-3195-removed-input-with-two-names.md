# B3195: A removed input with two names stopped the spare (fixed)

Independent testing of the job's files, by a model, found this. A run directory that was set up with `ln ../pool/* .` could not move.

**Cause.** The spare refused any changed path that had other names there, whatever the change.

**Fix.** A piece says which inputs the job has only removed or replaced, and the spare unlinks those. One that the job has written to, or still has under another name, is refused as before.

**Test.** `a_block_does_not_move_to_where_an_input_that_it_has_changed_has_another_name`. Its row for a replaced input had demanded the refusal, and now demands the same files as at the cut.
