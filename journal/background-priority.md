# The priority of saving and copying

**Problem.** With a rank on every core, the agent's threads run at the ranks' expense. A faster store made that worse
in one way: with more threads busy at once, a rank's gaps of 10 ms or more rose from 61-111 ms a snapshot to 130-186.

**Measured** with 4 ranks of 256 MB on 2 nodes and 4 cores, of a machine whose other cores were very busy. Each row is
one run of `cutline bench cost`, with three snapshots.

| The threads that save and copy | C (memcpys) | L (s) | Gaps (ms) |
|---|---|---|---|
| A rank's own priority | 24 to 31 | 1.7 to 2.1 | 67, 101, 194 |
| The same, in slices of 0.3 ms | 26 to 27 | 1.3 to 1.8 | 99, 132, 183 |
| Nice +5, a third of a rank's weight | 26 to 27 | 2.0 to 2.5 | 17, 46, 67 |

Idle priority (`7aba6a7`, with `CUTLINE_TRIAL=idle`) took 34 s for one commit that otherwise took 1.2, and the benchmark
did not finish in the 70 s that it was given. An MPI rank spins while it waits, so there is no idle time to have. At
2 GB a rank that would be minutes, with the clone's memory held all the while.

**Chosen:** nice +5 (`f9807ed`). Priority does not change C, since the same cycles are spent; it changes how they are cut
up. I had expected short slices to do that at no cost in L, and they did not help. They were one call of
`sched_setattr`, and were not committed. One run a row is thin evidence, and 8 ranks on one node were not measured.

## What the gaps are

Eight ranks on eight cores still failed the gate, so every core was sampled during each gap. There were four kinds.

- **Turns of a whole tick.** A thread of ours kept a core for 4 ms, the other ranks waited, ours on their cores began turns of their own, and so on.
- **Two ranks on one core**, beside a core that had only our threads. The kernel balances weight, and three of ours weigh as much as a rank.
- **The cut, on small pages.** Packing gave up after four stalls of 10 ms, and counted the time for which the keeper was merely preempted. So a busy
  machine, which needs huge pages most, could be left without them. It now counts processor time, and a first cut waits for all but 256 MB, not 768.
- The machine's own threads, and deleting the last snapshot from a file system in memory.

None of the sixteen that I looked at was a wait for the address space's lock, or the end of the clone.

## Taking turns

`84c9842` has most of these behind settings, and `83ab4c9` removed it. Eight cores of a Xeon whose other cores were at a load of 60 to 110, eight ranks
on four nodes, stores in memory, which doubles the agents' work. Each cell is one run's first and second snapshot. C is the time that the program's
arithmetic did not get, and scatters by a third. *Yielding* is `sched_yield` after every 0.10 or 0.15 ms of work.

| 256 MB a rank | Gaps (ms) | C (s) | L (s) |
|---|---|---|---|
| Nice +5, ranks bound to cores | 189, 40 | 1.9, 1.9 | 3.3, 3.0 |
| Nice +12 | 140, 75 | 2.6, 1.8 | 4.7, 3.5 |
| The same, in slices of 0.1 ms | 62, 92 | 2.1, 2.2 | 3.8, 5.4 |
| Nice +12, yielding | 44, 54 | 1.9, 2.0 | 14.2, 4.7 |
| Nice +5, sleeping three times as long as it works | 70, 93 | 2.2, 2.6 | 4.5, 4.5 |
| Nice +5, all working in the same third of every 2 ms | 119, 212 | 3.1, 3.1 | 5.6, 5.8 |
| Nice +5, yielding, slices of 0.2 ms | 120, 32 | 2.1, 1.9 | 3.1, 3.1 |
| The same at nice +10 | 65, 36 | 2.1, 1.3 | 5.2, 4.7 |
| The same at nice +19 | 70, 13 | 2.4, 1.6 | 7.6, 7.5 |
| Idle priority, so only what waiting ranks give | 155, 27 | 2.6, 3.0 | 18.6, 11.5 |

| 768 MB a rank | Gaps (ms) | C (s) | L (s) |
|---|---|---|---|
| Before | 593, 120 | 4.8, 4.4 | 7.3, 6.2 |
| **Nice +5, yielding, slices of 0.2 ms**, two runs | 210, 24; 153, 58 | 5.1, 3.6; 5.2, 4.0 | 9.9, 7.5; 9.3, 7.6 |
| The same, and a waiting rank does not sleep early, two runs | 88, 22; 93, 58 | 5.1, 5.2; 4.8, 4.3 | 9.0, 9.1; 10.4, 9.0 |
| That at nice +10 | 59, 35 | 8.4, 5.6 | 20.5, 15.7 |

**Chosen:** the row in bold (`guest/src/background.rs`). There it cut the gaps to about a third, for a commit that came a quarter later. **It does not make C
smaller, and a first snapshot of that size still fails the gate.** With the stores on a disk, at 256 MB, the old build passed anyway (49, 13), and nice +5
with yielding and wakeful ranks gave 58 and 13. Nothing was run at 2 GB for this choice.

All but the first row of that table, and the last four of the one above, also had the clone [copy early](racing-the-program.md), which was taken back. So the
code as it stands (`268763b`) was run by turns with the old, two runs of three snapshots each, by `cutline bench cost memory -n 8 --nodes 4 --state 256M` with
the stores in memory:

| | Gaps (ms): median (least to most) | C (s) | C of a first snapshot (s) | L (s) | Extra memory (%) |
|---|---|---|---|---|---|
| Before | 89 (78 to 144); 153 (89 to 230) | 2.1; 1.9 | 1.6; 1.6 | 2.6; 2.3 | 35; 27 |
| After | 83 (34 to 135); 53 (43 to 230) | 2.1; 1.7 | 2.3; 2.2 | 3.1; 2.9 | 31; 37 |

**The median gap falls, but the worst does not, and the gate goes by the worst.** A first snapshot costs more, probably because its packing now runs to the end.

One rank of 1 GB with eight OpenMP threads on those eight cores, and both copies made there too, had gaps of 236, 147, 11 and 120 ms in four snapshots, at `83ab4c9`.
That fails too, though no stock run was made beside it, so it may be void. With cores to spare on a quiet machine, `cutline bench threads` gave 0, 0 and 21 ms
at `ad7c011`, and no noise under stock MPI.

Wakeful ranks look better still, perhaps because a sleeper is woken on its waker's core. They were not kept, nor committed: a rank cannot tell our threads from
other ranks, and with more ranks than cores it has to sleep. Telling it that its node is saving is the next thing to try.

**Wrong guesses.** I expected work that runs only while ranks wait to be free. It cost more: one core's turn makes seven others wait, and a
snapshot that lasts five times as long lets the program overtake all of it. I expected common windows to turn many waits into one; they had the worst C of
all, probably because the threads are too few to fill every core in them. Moving each thread on to the next core every 0.2 ms, to spread a node's one
sender over its ranks, made commits five times as late (at 128 MB), and the noise hid any gain.
