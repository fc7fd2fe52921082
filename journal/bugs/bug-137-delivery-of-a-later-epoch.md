# B137: Redone work waited for ever for a delivery that the lost work had consumed

**How it showed.** A model polled for its forcing, read it and removed it, and a script delivered each month once. After a loss the months came
again up to the first that had been consumed after the cut of a snapshot that never committed. For that one the model waited in silence.

**The cause.** A file counted as a delivery if its epoch had recorded it as new. The first that an epoch finds under a name is recorded as old,
but a rollback to an earlier cut gives the name back to the earlier file.

**The fix.** A file is a delivery too if the earliest record of its only name has something else there.

**The test** is `a_command_that_the_model_has_deleted_after_a_later_cut_than_it_goes_back_to_is_delivered_again` in `redone_inputs`.

**Cost.** None that we know of.

**Found by** the check of the promises.
