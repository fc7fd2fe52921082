# B1040: Ranks grew steadily in the soak (open)

**How it showed.** `make soak` on 984b7dc8 failed P17, and nothing else, after 84 restores and 3,025 commits in 95 minutes.

| Gauge | Early | Late |
|---|---|---|
| The largest rank's memory | 12,600 KiB | 25,864 KiB |
| A machine's pieces | 153,180 KiB | 235,780 KiB |
| The shared journal | 10,276 KiB | 15,088 KiB |

The six images together rose evenly from 147 to 242 MB, also during the hour without faults. So this is not the single step of [B601](601-rank-memory-in-the-soak.md).
Each rank took 100,000 steps, and made, renamed and deleted 12,800 files. That is 1.2 KB for each file, or 5 KB for each commit.

**What is known.** The same program ran on 040ba168, on two local ranks, without its diary:

| Run | A rank's memory |
|---|---|
| 460 commits, and hardly any steps | Rose in a few steps, and not at all over 230 commits in a row |
| 16 commits, and 4,400 files | Rose evenly by 0.95 MB, outside the program's heap |
| A restore, then 113 commits and 6,700 files | Rose by 1.2 MB, mostly in one step |

So memory seems to follow the program's files or steps, and not the snapshots. But that accounts for only a sixth of the soak's growth.

**Left open.** The allocations were not traced, nor was the journal's growth. The soak has not been run again.
