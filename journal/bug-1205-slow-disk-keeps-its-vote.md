# B1205: A spare with a slow disk keeps its vote (fixed once the disk is known to be slow)

**Found by** independent testing of slow machines, in one run on busy cores.

**How it showed.** After one death the ledger elected no leader.

**Cause.** One of the two voters that were left had a disk of 0.5 MB/s. Nothing told the ledger of a slow disk.

**Tried, and taken out.** A node whose disk had been named slow handed its vote over as a drained one does. Independent testing showed that this could give one rack the majority, whose loss then stopped the job
(B1591, `tests/known-issues/quiet/b1591_slow_disk_gives_one_rack_the_majority.py`). Nor did it help if the death came before the disk was named, as in the reproducer.

**Fix.** A node whose disk has been slow for 30 s says so to the ledger's other supervisors. A quick one is admitted, and the slow one then removed, only if that leaves the failure domains no more crowded. It costs one change of members.

**What remains.** The vote stays if the death comes sooner, or if only a fuller rack could take it.

**Tests.** `a_slow_disk_hands_its_vote_over_unless_that_crowds_a_rack`, and `a_member_with_a_slow_disk_hands_its_vote_over` on real etcd.
On real processes, in one run each, a throttled disk's vote went to its rack's other machine after 43 s, and stayed where that rack had no other. The first reproducer was not run again.
