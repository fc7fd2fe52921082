# B1000. A restore undoes a wrapper's `taskset` (fixed)

**How it showed.** `taskset -c 25 bash -c '...; nproc'` printed 1 in a plain run, and the number of the rank's processors after a restore.

**Cause.** A thread counted as bound if its processors were not the checkpointer's. Under `taskset` the checkpointer has the same ones, and in a member it is the thread itself.

**Fix.** The rank's page holds the processors with which the agent has started it, and every thread is compared with those. Two other cases also left a thread unbound.
One that was bound outside its rank's processors now gets the same ones again. One whose rank has moved to a different number of other processors keeps as many as it had, if the rank has so many.

**Tests.** `a_process_that_taskset_has_bound_stays_bound` in `tests/tests/trees.rs`, and the table in `image/src/threads/affinity.rs`.
