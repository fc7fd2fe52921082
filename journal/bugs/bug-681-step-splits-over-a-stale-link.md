# B681: The nodes of a step did not meet after a killed one had been cleared away

**How it showed.** A step with a shared directory and no archive was killed, and one node lost its state. The user emptied the working directory, and submitted the command again on the
same nodes. All returned 69 after `--wait`.

**Cause.** The fix of [B453](bug-453-slurm-node-without-its-directory.md). The node without a directory took the old step's name from the link, and so its key and port. The others found
nothing to resume, and took the new step's.

**Fix.** Every node that has nothing to resume goes by the link. If it has a directory of that name, it renames that first, so that the old ledger is neither met nor lost.

**Test.** `a_step_starts_anew_in_a_cleared_directory_though_one_node_has_lost_the_last_ones_state`, in `identity.rs`.

**Cost.** The renamed directory is kept, with its snapshots, and takes room on that node.

**Found by** a tester who attacked the fixes to the ends of jobs.
