# Performance, as of the release 6651ccef

This was a page of the manual. [The present one](../docs/reference/performance.md) says how things are now.

**For 500 machines and three weeks, the measured costs project a goodput of 97.6% if the machines have cores to spare, and
96.5% if the ranks fill every core. Both miss the target of 98%.** The baseline projects 92.1% with every core busy. Running
costs nothing that we can measure. A snapshot still costs six times what we wanted, and more memory too. **One run of three at
8 x 2 GB paused for seconds.**

**Every figure on this page is of code from before 493d1ef, also where it says *now*.** [B95](bugs/bug-095-pause-of-large-ranks.md) explains those
pauses, and has newer figures for them and for L. The other fixes since then have [costs of their own](changes-before-the-first-release.md), among them a far higher latency through shared memory in
one measurement. That page also has newer figures for four ranks of 256 MB, where L, C and the extra memory have grown.

The terms are those of `loss = o + C/T + (T/2 + L + R)/M`, and [benchmarks.md](../docs/reference/benchmarks.md) says how each is measured.
Every run gave stock Open MPI's answer. [performance/results.txt](performance/results.txt) has every sample, and
`journal/performance/draw.py` makes the large tables and the plots from it. [scaling.md](early-scaling.md) is about large groups.

## One machine of the reference load

Eight ranks on four local nodes, all state rewritten every second, 30,000 messages a second each. A 32-core EPYC virtual
machine with one disk and Linux 6.18, which ran nothing else, though its host had other tenants. *Baseline* is
[`961cb86`](baseline.md) and *now* is `051ab22`. Both were measured with today's instruments:

    journal/performance/measure.sh NAME BUILD/cutline 256M pause commit recovery memory cost overhead messages bytes

Cells are the median, and in brackets the least and the most. At 256 MB the builds took turns, three runs each, with two
snapshots a run. *Now* at 2 GB is three such runs, made between those. **The baseline at 2 GB was too slow to take turns with it.**
It ran on other occasions, with one snapshot a run: three times for C, twice for the pause and L, and once for the rest. Empty cells
were not measured. The stock runs' noise was 0 throughout.

|  | Must, aim | 8 x 256 MB, baseline | 8 x 256 MB, now | 8 x 2 GB, baseline | 8 x 2 GB, now |
| --- | --- | --- | --- | --- | --- |
| Pause (ms) | 100, 50 | 26 (21 to 34) | 10.2 (0.00 to 30) | 403 (191 to 615) | 33 (0.00 to 2210) |
| &emsp;with every core busy |  | 121 (58 to 241) | 27 (12.3 to 83) | 394 (331 to 2110) | 168 (82 to 441) |
| o, the traffic example (%) | 0.5, 0 | 2.64 (1.83 to 2.97) | -5.7 (-6.1 to -4.0) | 2.64 (once) |  |
| C with every core busy (memcpys) | 4, 2 | 37 (32 to 41) | 23 (22 to 28) | 51 (50 to 52) | 25 (17.3 to 34) |
| &emsp;in seconds |  | 2.07 (1.72 to 2.99) | 1.44 (1.14 to 1.68) | 19.6 (17.3 to 25) | 10.6 (10.1 to 12.2) |
| &emsp;a job's first snapshot (s) |  | 2.21 (1.85 to 2.58) | 1.86 (1.35 to 1.95) | 19.6 (17.3 to 25) | 11.7 (11.0 to 17.1) |
| &emsp;with cores to spare (s) |  | 0.33 (0.22 to 0.40) | 0.18 (0.18 to 0.30) |  | 4.8 (-1.14 to 4.9) |
| L, over the disk's time | 1.5, 1.2 | 1.83 (1.56 to 2.29) | 0.68 (0.59 to 0.77) |  | 1.08 (0.63 to 1.16) |
| &emsp;in seconds |  | 3.6 (2.90 to 4.5) | 1.46 (1.18 to 1.87) | 43 (42 to 43) | 42 (23 to 48) |
| &emsp;with every core busy (s) |  | 3.5 (2.86 to 5.2) | 2.85 (2.01 to 3.3) | 54 (52 to 59) | 37 (27 to 56) |
| R after detection, over the disk's time | 1.5, 1.2 | 2.76 (2.45 to 3.5) | 1.05 (0.90 to 1.08) | 1.63 (once) | 1.13 (0.69 to 2.60) |
| &emsp;with detection (s) |  | 6.7 (6.3 to 7.6) | 5.3 (5.2 to 5.3) | 17.1 (once) | 13.2 (11.1 to 24) |
| Extra memory (% of the state) | 50, 25 | 47 (18.8 to 49) | 57 (53 to 62) | 72 (once) | 98 (83 to 100) |
| An agent's memory (MB) | 128, 64 | 31 (30 to 33) | 57 (56 to 58) | 52 (once) | 66 (65 to 66) |
| A tenth changed: written (%) | 15, 11 | 10.5 (10.5 to 10.5) | 10.3 (10.3 to 10.3) | 10.2 (once) |  |
| A tenth changed: sent (%) | 15, 11 | 10.4 (10.4 to 10.4) | 10.3 (10.3 to 10.4) | 10.1 (once) |  |
| Latency over stock's, shared memory | 1.5, 1 | 2.19 (1.37 to 3.6) | 1.21 (0.66 to 2.58) |  |  |
| Latency over stock's, TCP | 1.1, 1 | 1.05 (1.04 to 1.36) | 0.93 (0.89 to 0.96) |  |  |
| Small-message rate over stock's, TCP | 1, 3 | 0.99 (0.79 to 1.03) | 7.7 (7.3 to 9.2) |  |  |
| Bandwidth over stock's, shared memory | 0.9, 1 | 1.23 (0.65 to 1.57) | 1.24 (0.74 to 2.04) |  |  |
| Bandwidth over stock's, TCP | 0.9, 1 | 0.68 (0.56 to 0.88) | 0.83 (0.75 to 0.94) |  |  |

Met at both sizes are L, an agent's memory, and R by its median. So are, at 256 MB, the pause (also with every core busy), o, the bytes,
and all but one of the message figures, by their medians. At 2 GB, o was last measured at `26ad218`: -4.9% (-6.4 to -4.8). The misses:

- **At 2 GB with cores to spare, the two snapshots of one run paused for 1.5 and 2.2 s**, in summed gaps. The other four paused for
  47 ms at most, and the four of `26ad218` for 44. It was that machine's first use of so much memory, which its host may have had to
  find; but the single gaps were not kept, and a fault of ours is not ruled out. The gate goes by the worst, so it fails.
- **With every core busy the gate fails at 2 GB** in five snapshots of six: the gaps add up to 0.1 to 0.4 s in the course of 40 s.
  [Ten ways to share a core](background-priority.md) were tried.
- **C is 23 and 25 memcpys, against 4.** The agents alone use 12 memcpys' worth of processor time, most of it in the kernel and the
  cipher: [with no encryption at all it would be 11](store-hash.md) on the Xeon, where it is 15. The loss is about twice that, since ranks in
  lockstep all wait whenever one is displaced.
- **With cores to spare, C at 2 GB is hardly known.** The runs gave 4.9, -1.1 and 4.8 s, where `26ad218` gave 1.7 and 1.8. The first had those long
  pauses, and in the others the machine's own pace moved by a tenth, which is 4 s of a snapshot. We project from the median all the same.
- **Extra memory is 57% and 98%, against 50%**, and worse than the baseline's. At 2 GB the program rewrites all its memory
  forty times while the disk takes it once. At 256 MB we suspect the clone's own copying of huge pages, but have not shown it.
- **R at 2 GB was 2.6 times the disk's time in one run of three**, against 1.5; that is the run whose pace fell by a tenth.
- **Bandwidth over TCP is 0.83 of stock, against 0.9.** Single message runs scatter widely for both builds: the round before had 0.93 here,
  and 0.61 through shared memory, with the same way of sending.
- **An agent's memory grows with its images**, and passes 128 MB at about 25 GB a machine ([storage.md](../docs/design/storage.md#limits)).

L at 2 GB is no shorter than the baseline's, because this disk is the limit: it takes a few GB at 2 to 3 GB/s, and 34 GB at 0.8 to 0.9. The
round before held L against a burst, and [saw a miss that was none](store-hash.md#the-yardstick-was-wrong). At 256 MB, L is below 1, so that yardstick is no floor.

The last of these ran on the EPYC at `ad7c011`. The others ran on a 32-core Xeon that was busy with other work, eight cores being kept for them:

| `cutline bench ...` | Must | Now |
|---|---|---|
| `coupled -n 8 --nodes 4 --seconds 4`: o (%) | 0.5 | -13 (-16.5 to -10) |
| `lammps`, likewise | 0.5 | -0.9 (-2.3 to -0.3) |
| `large --repeats 1 --snapshots 1`, stores in memory, two runs: pause at 8 GB a rank (ms) | 100 | 24 and 36 |
| `threads --repeats 1 --snapshots 3`, one run: pause with 8 threads (ms) | 100 | 0, 0 and 21 |

## Beside DMTCP

DMTCP 4.2.0 ran the same program, at the best settings that we found: forked checkpoints, no compression, TCP with quick
acknowledgements, and hwloc's device discovery off. Both had the Xeon's eight cores, or four for *busy*, and kept their
images in memory. Each made three runs of three snapshots (cutline at 2 GB, two of two), at different times and beside different loads. Every restart gave the right answer.

    cutline bench pause commit recovery cost --state 256M --repeats 1 --snapshots 3 --dir /dev/shm
    dmtcp_launch --no-gzip mpirun -n 4 --mca btl self,tcp ./traffic --state 256M --rate 0 --work 7000 --meter . --steps 60
    dmtcp_command --bcheckpoint

| | | Pause (ms) | Busy | C (s) | Busy | Until saved (s) | Restart (s) |
|---|---|---|---|---|---|---|---|
| 4 x 256 MB | DMTCP | 556 (227 to 914) | 834 (279 to 1216) | 0.6 (0.4 to 0.9) | 1.3 (0.5 to 1.7) | 0.8 (0.5 to 1.2) | 0.3 (0.3 to 0.4) |
| 4 x 256 MB | cutline | 0 (0 to 46) | 25 (0 to 164) | 0.4 (-0.1 to 0.9) | 1.5 (1.4 to 1.9) | 1.8 (1.2 to 2.4) | 0.9 (0.8 to 1.2) |
| 4 x 2 GB | DMTCP | 589 (341 to 1266) | 1724 (523 to 2129) | 2.4 (1.4 to 3.1) | 4.0 (2.9 to 5.0) | 2.6 (1.7 to 3.2) | 1.7 (1.6 to 1.9) |
| 4 x 2 GB | cutline | 20 (13 to 104) | 950 (55 to 3390) | 1.4 (0.1 to 2.8) | 12.0 (11.6 to 12.4) | 15.8 (12.1 to 18.6) | 6.0 (5.5 to 6.6) |

**With cores to spare cutline pauses far less; with none, DMTCP costs less.** It then loses a third of the compute at 2 GB, and its worst
pause is the shorter. It saves and restarts two to six times sooner. It also does less: it writes one copy, on the same machine, with no
checksum, where cutline makes a checked second copy over TLS, and fetches it for a restart. On this busy machine one of
cutline's four pauses at 2 GB missed the gate with cores to spare, at 104 ms.

## The formula on trial

    cutline bench goodput --nodes 4 --state 64M --repeats 2 --snapshots 3 --seconds 4 --failures 6 --between 32 --seed SEED

This measures the terms, predicts, and only then takes four ranks through six silent deaths of any node, the coordinator's too. Four seeds ran
side by side on the EPYC at `ad7c011`, with eight cores each and stores in memory. Losses this large overlap, so the prediction multiplies the formula's terms.

| Seed | o | C | L | R; the coordinator's | T | Deaths of the coordinator | Predicted | Measured | Error |
|---|---|---|---|---|---|---|---|---|---|
| 1 | -10.6% | 0.12 s | 0.29 s | 4.7; 4.9 s | 2.8 s | 1 | 85.7% | 87.5% | +1.8 |
| 2 | -9.3% | 0.11 s | 0.31 s | 4.6; 4.5 s | 2.7 s | 4 | 85.0% | 85.8% | +0.8 |
| 3 | -11.4% | 0.07 s | 0.27 s | 4.7; 4.7 s | 2.2 s | 0 | 88.5% | 86.0% | **-2.6** |
| 4 | -9.7% | 0.10 s | 0.33 s | 4.6; 4.7 s | 2.5 s | 1 | 85.9% | 87.9% | +1.95 |

**Three are within the two points that are allowed, and one is not.** Their mean is 86.8%, for a predicted 86.3%. The predictions scatter more than the
results, since o and C come from a few seconds each. These goodputs owe about nine points to an o below zero, which other programs need not share.
Four earlier runs missed by 2.2 to 6.7 points, and [the benchmark was mended](measuring-overhead.md) after them.

## The reference load: a projection

4,000 ranks of 2 GB on 500 machines lose one every six hours, and ten times as many lose one every 36 minutes. **No such
run has been made.** This is the formula with the figures at 8 x 2 GB above, at the best interval up to nine minutes.

|  | o | C | L | R | 500 machines: T, goodput | 5,000 machines: T, goodput |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 2.6% | 19.6 s | 43 s | 31 s | 540 s, **92.1%** | 291 s, **80.5%** |
| now, every core busy | 0.0% | 10.6 s | 42 s | 27 s | 540 s, **96.5%** | 214 s, **86.9%** |
| now, cores to spare | 0.0% | 4.8 s | 42 s | 27 s | 453 s, **97.6%** | 143 s, **90.2%** |
| now, busy, at 500 MB/s | 0.0% | 10.6 s | 69 s | 48 s | 540 s, **96.2%** | 214 s, **84.7%** |

The row with cores to spare is the least sure. With the 1.8 s that `26ad218` measured for C, it would be 98.4%.

![Goodput against the interval](performance/interval.svg)

![Where the time goes](performance/losses.svg)

It assumes that:

- o and C stay as on one machine. With every core busy that is hopeful: ranks that wait for each other lose the worst
  rank's time in each moment, and the worst of 4,000 is worse than the worst of 8.
- each machine has a disk like this one to itself. Here it took 34 GB a snapshot, as it would for its own piece and a peer's.
- links carry 10 Gbit/s, which adds 14 s to R for fetching a machine's 17 GB. The last row has disks and links of 500 MB/s.
- a spare is always ready, failures come one at a time, and committing and restoring take no longer in a large group.
- o is zero. It was below zero for our load, which other programs need not share, so that is not counted.
- the interval is the best one. `--interval auto` comes as close as [its reading of C](choosing-the-interval.md) allows.
