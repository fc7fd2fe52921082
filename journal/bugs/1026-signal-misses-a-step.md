# B1026. A forwarded signal misses a wrapper's other steps (fixed)

`mpirun` sends a signal to each rank's process group. cutline sent it to the wrapper and the model, so a Python driver in between never ran its handler, and a model that `timeout` had put into another group did.

A node's ranks share its group. So the agent lists the rank's processes that are in that group or in the root's, and then signals them, parents first. The list comes first, so that a child which a handler starts is not signalled.
Unlike the kernel's, this delivery is not one step: a child that is born during it does not get the signal, like one that is born just after it. Stopping the rank meanwhile was rejected, since parents would see their children stop.

**Test.** `a_forwarded_signal_reaches_every_process_that_has_not_left_the_ranks_group` in `tests/tests/trees.rs`.
