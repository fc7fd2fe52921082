# B1202: `--pack` does nothing before the first commit (fixed for jobs on shared disks)

**Found by** independent testing of the cluster's core.

**How it showed.** Three nodes with `--pack` lost one before any commit, and the job waited for ever for another.

**Cause.** Packing took the blocks' sizes from the commit, and did nothing without one.

**Fix.** Once the job has been placed, a lost block without a commit goes to the host with the fewest blocks. A job that has yet to start still waits for all its machines.

**Cost.** No size is known then, so memory is not checked. The ranks begin again and may never have reached their full size, so what the hosts last used would prove nothing either.
If they do not fit, the kernel kills them and the job ends with that. No saved work is at stake.

**Left.** A job with a directory on its machines' own disks still waits: see [B1372](bug-1372-packed-blocks-pass-for-peers.md).

**Tried, and taken out.** Such blocks were packed if no two had begun with the same journals, and kept from each other's files. A program that makes a directory on each machine then stopped with 65, so packing became a trial that fell back on waiting.
Independent testing showed that a trial prints results from the wrong input, with exit code 0 (B1932), and that blocks then came to machines that were not their own (B1939). Waiting is the lesser harm.

**Test.** `a_block_that_is_lost_before_the_first_commit_is_packed_too`.
