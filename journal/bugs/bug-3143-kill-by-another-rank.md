# B3143: One rank's kill of another's child passed for a failure (fixed)

Independent testing of process trees, by a model, found this. The job was restored fifteen times, and ended with 137.

**Cause.** The sender marked its victim on its own rank's page, and the victim's parent looked on another.

**Fix.** The sender also maps the page of the victim's tree and marks it there, if both trees have the same agent. The first version also opened the sender's own page, for a child that had not enrolled yet. Closing that dropped the sender's lock there, so it was never summoned again. `a_kill_from_outside_fails_the_rank_whichever_process_it_ends` showed that.

**Test.** `a_script_may_kill_a_ranks_child_and_sees_the_rank_end` in `tests/tests/process/wrapper_habits.rs`.
