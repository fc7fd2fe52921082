# B453: A Slurm node that has lost its directory does not join the resumed step

**How it showed.** A step on three nodes, with a spare and no archive, was killed, and one node's directory was removed. In the next step the other two finished the job
correctly, and the third returned 69 after `--wait`, which `srun` would pass on. Without a spare all return 69.

**The cause.** Each node finds the old step's name, and so its key and port, in its own old directory ([B44](bug-044-promises-that-cannot-be-kept.md)). One that has none uses the new step's.

**The fix.** The step's name is also kept in a link beside the user's key, in the home directory, until its job has ended. A node that has nothing to resume takes the name from there ([B681](bug-681-step-splits-over-a-stale-link.md)).

**The test.** `a_node_that_has_lost_its_directory_joins_the_step_that_resumes`, in `identity.rs`.

**With `--key`** the home directory need not be shared, so the link lies in the working directory, as `.cutline-HASH.step`. If that is not shared either, the nodes have no place in common,
and such a node returns 69 as before. Use `--archive`.

**Found by:** not recorded.

The test for `--key` is `tests/known-issues/fixed/b453_node_with_a_key_has_lost_its_directory.py`.
