# B1202: `--pack` does nothing before the first commit (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** Three nodes with `--pack` lost one before any commit, and the job waited for ever for another.

**Cause.** Packing took the blocks' sizes from the commit, and did nothing without one.

**Fix.** Once the job has been placed, a lost block without a commit goes to the host with the fewest blocks. A job that has yet to start still waits for all its machines.

**Cost.** No size is known then, so memory is not checked. The ranks begin again and may never have reached their full size, so what the hosts last used would prove nothing either.
If they do not fit, the kernel kills them and the job ends with that. No saved work is at stake.

**On machines' own disks** that gave [B1372](bug-1372-packed-blocks-pass-for-peers.md), so such jobs went on waiting. They are now packed if the ledger shows that no two blocks began with the same journals.
Blocks that share a node at their first snapshot then count as having begun apart, and are kept from each other's files like any that were packed later.

**That alone made things worse.** Where each machine's first rank makes a directory at the start, the packed job stopped with 65, though it used to wait and then go on.
So this packing is a trial. If the blocks meet each other's files, one lacks its inputs, or a rank fails, the job waits for a machine, and begins again.
What the trial has printed stays printed. A new coordinator may try once more.

**Tests.** `a_block_that_is_lost_before_the_first_commit_is_packed_too`, `blocks_that_meet_each_others_files_when_packed_before_the_first_commit_wait_for_a_machine`, and `b1202_own_disks_are_not_packed_before_a_commit.py`.
