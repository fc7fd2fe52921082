# B1026, B1711: A forwarded signal missed a rank's children (fixed)

**Found by** independent testing of the [work that did not land](../work-that-did-not-land.md).

**How it showed.** `mpirun` signals each rank's process group. Under cutline a rank's child never got SIGUSR2, and went on as if nobody had sent it.

**Cause.** A node's ranks share its group, so the agent signalled each rank by its id.

**Fix.** The agent lists the rank's descendants in that group, and then signals the rank and those. A child that is born meanwhile is spared, like one that is born just afterwards.

**Cost.** A signal reads `/proc` once on each node. The first fix did so for each rank, which took seconds with 128 of them; independent testing of the fix found that (B1711). A child with no handler now dies of it, as under `mpirun`.

**Test.** `a_signal_reaches_the_children_in_a_ranks_process_group_too`, which hangs without the fix.
