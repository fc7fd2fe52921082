# Short memory, and the cap on the ring

**The problem.** With less than the margin free, a rank stood still from its cut until its whole image was written
([B1220](bugs/bug-1220-short-memory-gives-snapshots-up.md)). Saving a page that the program shares frees nothing, so the margin never came back.
And [the ring](ring-and-doses.md) is as large as the state, where `--store archive` is to take under a quarter of it.

**The floor.** The program can rewrite no faster than the disk takes the old bytes. So little time can be won. What can be won is an even pace.

**Method.** Two ranks of `examples/traffic --state 300M --rate 0 --messages 3000` make 641 MiB of state, with `--store archive`. The gaps are those of its meter.
Memory is the anonymous and shared memory of the job's control group, sampled every 20 ms, less that before the first snapshot. Each row is one run of three snapshots,
with a debug build on a machine under a load of 100 to 200. So the times show only large differences. Each row includes the changes above it.

## Under a limit of 720 MiB

| Change | The three longest gaps, ms |
|---|---|
| The ring as it was ported | 7,138; 4,625; 4,199 |
| The held program runs for 0.5 ms in every 4, and the agent stops dosing when a hold begins | 865; 800; 800 |
| The clone queues the ring's only slot before it waits for one, and the brake no longer skips periods | 143; 81; 79 |

The program used to be held throughout because a checkpointer that is late lets it use up the rest. So each thread now parks itself, by a timer that is set before the thaw
(`threads/breath.rs`). The moments stop when three eighths of the free memory have gone, and start again as the clone frees pages. A rank gets none after a snapshot
that held it has been given up, since one call, such as a large `read`, can change any amount.

The gap of 800 ms was a bug. Short memory gives a ring of one slot. The clone waited for a free slot while it had that one open, until its patience of a second ran out.
By reading, that could recur for each 2 MiB, whenever the slot's contents were out of step with the stretches. It may be the image of 14 s that [ring-and-doses](ring-and-doses.md) left unexplained.

## With `--store archive`, and no limit

| Change | Extra memory, one array | 16 arrays | Stretches that the program reached first, of 150 |
|---|---|---|---|
| The ring is a tenth of the state | 35% | | 33-49 |
| The brake no longer skips a period after a late thaw, and four overtaken stretches bring the longest hold | 39%, 28% | 45% | 3-64 |
| The program is held for up to four whole periods while the clone has no lead | 21% | 23% | 15-36 |

It was a wrong guess that the cap alone would do. Each stretch that the program reaches first is held twice, and in the shortest run of 0.15 ms this program got further than the disk did in a period.
The second row's two changes showed no gain by themselves.

**The price.** Such a program hardly advances while its image is written. In the last row's runs, under a load of 200, its longest gaps were 68 and 110 ms, against about 30 before, and `pause_ms_max` does not count them.
The quarter is no hard limit. If the archive takes nothing for a second, the program goes on, and may use whatever is free. A process under 32 MB, or a rank's child, is not slowed.

**Not tried.** Huge pages for large allocations from the start, since a sparse array would grow by up to 512 times. A restore has not been profiled.
