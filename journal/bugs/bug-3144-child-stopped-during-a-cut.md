# B3144: A child that was stopped during a cut hung its rank (fixed)

Independent testing of process trees, by a model, found this. A model that paced its child with SIGSTOP and SIGCONT stood still for ever, and nothing was named.

**Cause.** The child had answered the summons before it was stopped. The leader then waited for it with the model frozen.

**Fix.** The cut is given up, with the child's name, when a member is found stopped at two looks in a row. That costs a pause of 0.2 s and one snapshot.

**Test.** `a_child_that_is_stopped_during_a_cut_costs_only_that_snapshot` in `tests/tests/process/wrapper_habits.rs`. It stops a child from outside until a cut has met that. A program that stops its own child met the race too seldom for a test.
