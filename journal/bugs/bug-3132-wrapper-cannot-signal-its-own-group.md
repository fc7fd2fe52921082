# B3132: A wrapper could not signal its own group (fixed)

Independent testing of process trees, by a model, found this. `kill -- -$$` failed, so children ran on, or the wrapper waited for them for ever.

**Cause.** Under `mpirun` a rank leads a process group. Here all ranks are in the node's.

**Fix.** For `kill`, the id of a rank's first process names the rank's share of the node's group, as 0 did already. `getpgid` and `/proc` still show the node's group.

**Test.** `a_restored_wrapper_finds_its_child_in_every_way_and_ends_it_through_its_group` in `tests/tests/process/wrapper_habits.rs`.
