# B601: A rank's memory grew in the soak

**How it showed.** `make soak` failed P17, and nothing else: "rank memory KiB throughout grew from 12404 to 16948", over 84 restores and 3,024 commits. It had passed
with the same seed before the third batch of fixes. The code that failed had a few of those, among them most of B13, B96, B100 and B600. The machine was heavily loaded both times.

**What the check compared.** The storm took 96 rounds and the rest has 56 readings, so the check held the highest reading of the storm's first 76 rounds against the usual
one at the end. The readings at rest, taken by themselves, passed as flat.

**What has been ruled out.** These runs were of the soak's program on local nodes, with one or two restores each. None had more than 150 commits.

| Suspect | Run | Result |
|---|---|---|
| State for each file or name | 2,200 files made, renamed and deleted by each rank, over 54 commits | At most 68 KiB more. Before the third batch: none |
| A leak in all ranks, or the program's own heap | Six ranks, 76,000 steps, which is more than the soak took | The largest rank stood at 13.0 MB from step 14,000 on. All images had 132 MB, and the soak's last had 135, so about one rank had grown there |
| The snapshot's clone, counted as a rank | Names and sizes of all processes | It has another name, and is no larger |

**The likely cause** is older than the third batch. With messages of 1 MB twenty times as often, and a rank stopped for up to 0.3 s again and again, the largest rank reached 16 to
17 MB within 45 commits, and stayed there for the next hundred. It did so before the batch (16.6 MB) and after it (17.2 MB). About 3 MB of the step lay outside the program's heap. Without
the stops it stayed at 13 MB. The channel's buffers and the record of messages in flight come from the library's own heap (`guest/src/heap.rs`), which gives memory back only from
its end. So a rank would keep the most that it has ever needed, and the soak fail if that moment first comes late. The allocations themselves were not traced.

**Fix.** As a snapshot is prepared, the heap gives the kernel the pages of its free stretches of 256 KiB or more. A rank that needs them again takes a fault for each page, once in a snapshot.
The soak has not been run again, so that this was its cause is not shown.

**Test.** `tests/known-issues/fixed/b601_rank_keeps_the_memory_of_a_burst.py`. After a burst of 16 MB, of which one message is still waiting, a rank of 3 MB stayed at 21 MB, and now has 4.7.

**Found by** `make soak`.
