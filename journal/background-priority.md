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
