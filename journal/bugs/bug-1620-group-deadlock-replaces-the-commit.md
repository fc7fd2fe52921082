# B1620: A deadlock in `cutline_receive` is never noticed, and replaces the last good commit (fixed)

**Found by** independent testing of the clients.

**How it showed.** Two ranks each received from the other. The job hung with no word of a stall, and committed the deadlock at every interval. 882756b8 has it too.

**Cause.** Only an MPI's polls were counted, so a rank that waited in `cutline_receive` or `cutline_send` passed for being at work.

**Fix.** Those two count theirs as any blocking MPI call does. It costs a few stores for each poll of a long wait.

**Test.** The case `b1620_group_deadlock_replaces_the_commit.py`.
