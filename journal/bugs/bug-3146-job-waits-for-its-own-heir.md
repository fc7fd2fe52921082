# B3146: The job waited for its own heir (fixed)

Independent testing of process trees, by a model, found this. After a wrapper's `ulimit -n 512` the job never ended.

**Cause.** The heir's private copies of the output pipes lay below descriptor 1,000, so it passed for a child that could still print.

**Fix.** An heir never counts as able to print.

**Test.** `a_restored_wrapper_finds_its_child_in_every_way_and_ends_it_through_its_group` in `tests/tests/process/wrapper_habits.rs`.
