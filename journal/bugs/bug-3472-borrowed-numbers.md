# B3472: A high descriptor under a low limit kept a rank with children from being saved (fixed)

**Found by** reading, while writing the generator of random programs.

**How it showed.** With `exec 900>lock; ulimit -n 800; ./model` and no `exec` before the model, every snapshot was aborted.

**Cause.** The leader put the members' descriptors above its own highest one, where its limit left no room.

**Fix.** They take any free numbers. The leader's own descriptors are looked at first, so that each stays the original among its duplicates.

**Test.** `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`.
