# B1205: A spare with a slow disk keeps its vote (fixed)

**Found by** independent testing of slow machines, in one run on busy cores.

**How it showed.** After one death the ledger elected no leader.

**Cause.** One of the two voters that were left had a disk of 0.5 MB/s. Nothing told the ledger of a slow disk.

**Tried, and taken out.** A node whose disk had been named slow handed its vote over as a drained one does. Independent testing showed that this could give one rack the majority, whose loss then stopped the job
(B1591, `tests/known-issues/quiet/b1591_slow_disk_gives_one_rack_the_majority.py`). Nor did it help if the death came before the disk was named, as in the reproducer.

**Fix.** A node whose disk has been slow for 30 s says so to the ledger's other supervisors. A quick one is admitted, and the slow one then removed, only if that leaves the failure domains no more crowded. It costs one change of members.

**That came too late.** If the death comes as the disk slows down, the spare begins to fetch a piece, and keeps 8 MB in its disk's queue. Each of etcd's syncs waited behind them,
so nobody could name the disk or order the copy elsewhere. The first reproducer still had no restore in 120 s.

**Second fix.** When the ledger stalls although enough voters run, each of their stores bounds its queue, until 20 s after the stall. The bound grows with every write that takes under 200 ms, and is halved by any other.
Giving the fetches up would not do: they restore the second copy, and would be ordered again. A bound that is always on would starve a disk that is merely slow to answer.
It costs a quick disk a few small writes after such a stall. What was queued before it must still drain.

**Tests.** `a_slow_disk_hands_its_vote_over_unless_that_crowds_a_rack`, `a_member_with_a_slow_disk_hands_its_vote_over` on real etcd, and `a_slow_disk_is_given_little_at_a_time_but_only_while_that_is_asked_for`.
On real processes, in one run each, a throttled disk's vote went to its rack's other machine after 43 s, and stayed where that rack had no other.
The first reproducer, with domains that give both the dead and the slow machine a vote, now has its restore after 12 to 66 s, in four runs on busy cores.
