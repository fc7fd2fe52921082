# B1992: `drain` returned 0 for a node that had only been lost (fixed)

**Found by** independent testing of the coordinator.

**How it showed.** A node stood still while `drain` waited. The command said that it was drained, but it got ranks again at the next loss.

**Cause.** The command only waited until the node ran no ranks.

**Fix.** It fails unless the coordinator lists the node as drained, and says that it may get ranks again.

**Cost.** A script sees a failure where it saw 0. A node without ranks still cannot be drained.

**Test.** `tests/known-issues/fixed/b1992_drain_says_drained_of_a_node_that_is_not.py`.
