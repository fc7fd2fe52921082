# B3253: Spares that a layout leaves over are not counted (fixed)

**Found by** independent testing of a climate lab's batch jobs.

**How it showed.** After a loss that the job had survived, the script's next command returned 69 for want of a node that it did not need.

**Cause.** Only `--spares` was set against the lost nodes.

**Fix.** The nodes that are left are compared with the job's blocks. For programs in a container, which cannot be checked from outside, only `--spares` counts.

**Test.** `a_node_without_ranks_makes_up_for_a_loss`.
