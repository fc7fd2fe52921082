# What the steady overhead was made of

**Problem.** On a quiet EPYC machine, with 8 ranks on 4 nodes and no snapshot, the traffic example took 2.9-3.6% longer
than under stock Open MPI, and the coupled example 6.5-7.6%. The bar is 0.5%. Long messages over TCP reached 0.6 of stock.

**Where it ended.** `cutline bench messages overhead coupled lammps -n 8 --nodes 4 --state 64M`, on eight cores set aside
on a busy 32-core Xeon. Median, and least to most. *Before* is the code of `5398c20`, or a little older.

| Against stock | Before | After | Runs | Bar |
|---|---|---|---|---|
| o, traffic (%) | 5.0 (4.4 to 6.7) | **1.3** (0.7 to 2.1) | 3 and 3 | 0.5: missed |
| o, coupled (%) | 0.0, on 4 ranks | -10 (-13 to -8.7) | 1 and 3 | 0.5 |
| o, LAMMPS (%) | | -2.0 (-2.3 to -1.6) | 2 | 0.5 |
| Latency, shared memory | 1.31 | 1.38 (1.35 to 1.43) | 1 and 7 | 1.5 |
| Latency, TCP | 1.01 | 1.04 (0.98 to 1.08) | 1 and 7 | 1.1 |
| Small-message rate, TCP | 1.15 | 4.5 (4.3 to 4.6) | 1 and 7 | 1.0, aim 3 |
| Small-message rate, shared memory | 0.53 | 0.45 (0.42 to 0.50) | 1 and 7 | none |
| Bandwidth at 1 MB, shared memory | 1.22 | 1.16 (1.08 to 1.31) | 1 and 7 | 0.9 |
| Bandwidth at 1 MB, TCP | 0.58 | 1.01 (0.90 to 1.13) | 1 and 7 | 0.9 |

The machine's other work moves these by more than those ranges. Single runs of the same code at other times gave 2.4 and
-0.3% for the traffic, 1.69 for latency in shared memory, and 0.62 and 0.75 for the two bandwidths. Nearly the same code gave
-1.4 and -2.4% for the coupled example. **So the gain on the coupled example is not shown, and nothing here was measured
on the quiet machine**; [the table of all the bars](../docs/reference/benchmarks.md) is the place to look for that.

## Sending at once, or coalescing

A write to a socket costs 3-4 µs, for stock as for us, and the traffic example makes some 22 of them each millisecond. So
the way to an o of nothing is to make fewer. But no message may wait for the sender's next call.

| Option | Rate (million/s) | |
|---|---|---|
| Each at once (`5398c20`) | 0.26, 0.30 | Stock: 0.22, 0.33 |
| Nagle's rule, or `MSG_MORE` | not built | The last message of a burst would wait 40 or 200 ms |
| Hold, and always let a timer send | not built | Would wake the keeper, and delay a message, in every round |
| **Hold until the burst is as long as the last four were; a timer if it is not** | 0.92, 1.01 | |

The traffic example now sends 298,000 TCP segments where stock sends 594,000. The price is paid when a burst is shorter
than all of the last four and the sender then computes. In 200 such bursts the last message took 292 µs (441 at worst)
where stock took 6; with no spare core, 220 µs and once 3.7 ms.

The first message to each peer is never held, so that a lone one is never late. Holding those too would save the traffic
example about four more writes a round, and is the next thing to try for the point that is missing.

## Long messages over TCP

`crates/rank/channel/benches/speed.c`, two runs each. Stock ran 3.9-4.7 GB/s, 218-250 µs and 487-599 µs.

| Option | Streamed (GB/s) | One 1 MB (µs) | Swapping 1 MB (µs) |
|---|---|---|---|
| Copied on both sides (`5398c20`) | 3.1, 3.9 | 304, 326 | 488, 600 |
| Written from the sender's buffer (`35f4173`) | 4.2-4.5 | 264-314 | 607-670 |
| **And read into the receiver's** | 3.8, 5.0 | 270, 302 | 622, 650 |

Those runs cannot tell the last two apart. A profile could: the receiver was the limit, and spent more in our copy than in
the kernel's. `cutline bench`, whose buffers do not fit the cache, went from 0.58 to 1.0. A single long message still takes
1.2 times stock's time, and a swap did not gain and may have lost.

Waiting for the acknowledgement would have saved the sender's copy too, but a blocking send would then wait for a receiver
that computes. So the sender copies what is left, when it has nothing else to do.

## The keeper

A program with long messages kept its keeper coming every 10 ms. Each round took the lock twice, and if that was taken the
keeper yielded, perhaps to *another* rank, while its own stood waiting for it. With the ranks' own yields switched off the
coupled example lost 25%, which is how this was found. The keeper now takes the lock once, spins before it yields, and
comes every 50 ms while the program finishes its own work. A rank also no longer goes to sleep for one slow yield. In a profile of
the traffic example, all threads but the ranks' main ones then had 0.24% of the ranks' samples.

## What did not help

These were in `2aa6806`, chosen from the environment. Two runs each of the coupled example, and three of `speed.c`.

| | o, coupled (%) | 8 B (µs) | 9 KB halo (µs) |
|---|---|---|---|
| Unchanged | -8.6, 4.1 | 0.57-0.60 | 6.7-6.9 |
| Reading sockets without asking epoll | -5.5, 1.7 | | |
| Pieces of 4 KiB in a ring | -8.4, -0.2 | 0.48-0.64 | 7.1-8.0 |
| Rings of 64 KiB | 3.0, 4.1 | 0.51-0.74 | 7.1-11 |
| Watching the rings inside the lock | | 0.58-0.69 | 6.8-11 |
| Never sleeping | -15, -3.1 | | |
| Never sleeping or yielding | 25, 27 | | |

Only the last row stands out of the noise. A shorter way through the queues for a message of one frame, kept, took 8 B from
0.50-0.53 to 0.46-0.52 µs, against stock's 0.34-0.37.

**Not tried:** one copy within a node, by `process_vm_readv`. Without it a message of 128 KB takes 1.5 times stock's time
there, and a swap of 1 MB 1.4 times.

**A wrong reading.** One comparison on the quiet machine showed pieces of 4 KiB worse in three runs of three. The build had
failed unseen, and every run was of the same old code. That code's latency in shared memory ranged from 0.7 to 3.5 times
stock's there, so three runs on that machine prove little.
