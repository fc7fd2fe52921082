# The final figures, beside the release and the targets

[performance.md](../docs/reference/performance.md) has the commands and the machine. Each series ran on a fresh virtual machine, and both builds were measured with the newer instruments.
No speed work followed from these figures, because wrong results were still being fixed.

## Snapshots, with every core busy

Each row is one run at 8 x 2 GB, of two snapshots. C is the second's. *Cold* marks a machine's first run. *Polls* means that the load's stop file was protected.

| Build | | C, s | memcpys | First, s | Pauses, ms | Worst pace | L, s | over the disk's | R, s | after detection, over the disk's | `cost_ms` / C |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 4b149fb3 | cold, polls | 15.8 | 40 | 34 | 40, 112 | 28% | 59, 123 | 1.6, 3.4 | 24 | 2.4 | -0.3 |
| 984b7dc8 and fixes | cold | 7.3 | 22 | 31 | 231, 12,909 | 7% | 40, 58 | 0.9, 1.3 | 36 | 4.6 | 0.93 |
| The same | | 3.5 | 8.4 | 7.0 | 23, 43 | 43% | 36, 45 | 1.0, 1.2 | 13 | 1.29 | 1.39 |
| 4b149fb3 | cold, busy host | 18.2 | 42 | 39 | 226, 3,034 | 10% | 62, 128 | 1.2, 2.5 | 22 | 2.0 | 0.45 |
| 3afd0b27 | | 5.3 | 12 | 13 | 51, 1,109 | 30% | 39, 49 | 1.1, 1.4 | 14 | 1.6 | 0.87 |
| 4b149fb3 | | 7.0 | 21 | 23 | 29, 59 | 30% | 70, 94 | 1.8, 2.4 | 10 | 0.9 | -0.4 |
| 3afd0b27 | | 4.0 | 12 | 8.9 | 31, 228 | 23% | 41, 49 | 1.2, 1.4 | 28 | 3.4 | 0.62 |
| Must | | | 8 | 1.5 C | 100 | 50% | | 1.5 | | 1.3 | 0.75-1.25 |

Pairs are in order of size. The last four runs took turns; time allowed no third round. **Of these targets only L's is met.** The pauses of 1,109 and 228 ms and the restores of 28 and 36 s were not traced.
The virtual cores waited for their host for 82 s in all in the run marked so, for 3.5 s in the next, and for less than 1 s in the others.

At 8 x 256 MB, with polls, the builds took turns three times:

| Build | C, s | memcpys | First, s | Worst pause, ms | Worst pace, % | R over the disk's |
|---|---|---|---|---|---|---|
| 4b149fb3 (its first run cold) | 1.75, 1.57, 1.27 | 40, 35, 28 | 5.9, 2.7, 2.1 | 120, 40, 28 | 28, 35, 43 | 0.9, 1.1, 0.9 |
| 984b7dc8 | 0.90, 0.67, 0.66 | 12, 13, 10 | 1.5, 1.3, 1.5 | 71, 27, 71 | 39, 43, 27 | 1.7, 1.2, 1.1 |

The memcpy itself took from 0.04 to 0.08 s, and longer in the newer build's runs, so trust the seconds: the gain is twofold. The manual's rows for scattered writes, 16 arrays,
`Allreduce`, no events and 12% free are those of [a1972e64](ring-and-doses.md), and its table of links is from [proxy.md](proxy.md). They were not measured again.

## The pause of seconds has two causes

One earlier run had paused for 19 s and then 1.5 s, and we blamed growing rings for both. That was half right. The meter adds gaps up, so we listed them singly, took a profile,
and sampled each rank's system call every 20 ms.

| Run, with polls | Snapshot | Gaps | Their sum, ms | The longest, ms | C, s |
|---|---|---|---|---|---|
| Cold | 1 | 789 | 11,353 | 812 | 28.5 |
| | 2 | 3 | 713 | 653 | 6.5 |
| | 3 | 3 | 3,862 | 3,836 | 10.4 |
| Warm | 1 | 114 | 4,598 | 3,214 | 15.1 |
| | 2 | 4 | 1,519 | 1,329 | 8.7 |
| | 3 | 3 | 4,109 | 2,198 | 9.5 |

**Cold huge pages give hundreds of short gaps** ([B95](bugs/095-pause-of-large-ranks.md)). Clearing a ring's 1,033 pages took 5.7 s of each core, or 5.5 ms a page, in steps that cannot be cut short. The ring
grew for 15 s, against 2 to 3 on warm memory. The gaps begin earlier, while the ranks are packed into huge pages, so growing the ring differently would not end them all. They average 14 ms,
probably because the steps of different cores follow each other. `pause_ms_max` leaves out time without a core.

The cure, not built: ask for the ring before packing. An agent that meets cold pages touches twice the rank's size in small pages, in doses, and frees them, so that ring and packing get warm ones.
4b149fb3 did much the same, and paused for 112 ms, but took 123 s to commit.

**A polled name gives single stops of seconds** (B1010). Rank 0 calls `access` on its stop file once a second. About every 17th call [raises the path's limit](lost-notes-of-reads.md), with an `fdatasync`.
The stores were writing 34 GB to the same disk. In the warm run rank 0 spent at least 8.5 s in that call, of 10.2 s of gaps: 3.3 in the block layer's throttle, 4.0 waiting for single blocks, and 1.1 in
`submit_bio_wait`, where a flush waits. With the file excluded the stops are gone. They come after the rank's seal, where `pause_ms_max` no longer counts. This is the price of a fix for a wrong result: in 4b149fb3 the agent synced later.

The cure, not built: raise the limit when half of it is used, and let the agent sync it, so that the rank waits only if the old limit runs out first. That widens the doubt after a crash, and needs the file tests.
A store that synced every 64 MB would shorten the flush, but that is the smaller part. Fewer writes in flight would shorten the rest. Neither was tried.
With the polled file protected but on tmpfs, three snapshots of 3afd0b27 paused for 28, 134 and 32 ms, and no single gap exceeded 21. That script read C as 10.1 and 5.9 s for the later two, against
the pace of only 3.5 s after the commit; a step's time varied from 1.0 to 1.4 s in that run.

**Where C goes.** The clone takes 0.3 s for each rank, and the agents 3 s. No function dominates: the largest are the kernel's copies into and out of sockets, with 0.4 s together, and the cipher and the checksums, with 0.6 s.

## Steady overhead

The builds took turns three times. 984b7dc8 then had six more runs of the messages, and the models' runs of a minute, three at a time on separate cores. One of LAMMPS was cut off by our time limit.

| Over stock Open MPI | 4b149fb3 | 984b7dc8 | Must | |
|---|---|---|---|---|
| Latency, shared memory | 1.65 (0.87-1.70) | 1.19 (0.68-2.70); 1.51 in the alternating runs | 1.2 | not resolved |
| Rate, shared memory | 0.49 (0.29-0.67) | 0.44 (0.25-0.86) | 0.9 | **missed** |
| Bandwidth, shared memory | 2.04 (0.64-3.15) | 1.48 (0.69-1.90) | 0.9 | met by the median |
| Bandwidth, TCP | 0.93 (0.82-1.52) | 0.95 (0.46-1.74) | 0.9 | met by the median |
| LAMMPS for 4 s, % | -1.3, 0.5, 0.6 | -0.3, -0.4, 0.45 | | |
| LAMMPS for a minute, % | | -0.1, -0.7 | 1 | met |
| The coupled example for 4 s, % | -7.7, -8.3, -4.0 | -7.2, -7.8, -8.5 | | |
| The same for a minute, % | | -6.5, -6.0, -6.8 | 1 | met |
| The traffic example, % | -3.7, -3.5, -4.5 | -1.8, -3.3, -4.0 | | |

Stock's own latency is either about 0.2 or 0.4 µs, presumably by where the host puts the two cores. Against the first ours was 1.9 to 2.7 times as long, so the median is no pass.
A third model and the 4 MB `Alltoall` were not measured.

## Files

The builds took turns three times.

| | 4b149fb3 | 984b7dc8 | Must | |
|---|---|---|---|---|
| A solver's 20,000 files, over stock's time | 1.67, 2.03, 1.82 | 2.76, 2.79, 2.57 | 1.2 | **missed, and worse** |
| Create, rename and delete, % of stock's rate | 36, 32, 31 | 12, 16, 13 | 50 | **missed, and worse** |
| A repeated `stat`, over stock's time | 12.8, 11.9, 10.3 | 3.0, 2.2, 2.7 | 3 | met |
| A repeated `open` | 6.2, 5.9, 5.8 | 3.2, 3.4, 3.2 | 3 | **missed** |
| The first `stat` of an input, µs | 48, 47, 46 | 148, 160, 146 | | |
| Create; rename; delete; append, median µs | 233; 157; 50; 8 | 454; 576; 455; 28 | | |
| History, over stock's time | 1.03, 1.04, 1.03 | 1.10, 1.09, 1.09 | | |
| The longest call, ms | 20, 38, 44 | 40, 51, 43 | 100 | met |
| A restore of 10,000 files, s | 0.75, 0.74, 0.69 | 3.6, 5.0, 4.8 | | |
| A restore of 2,000 logs, s | 5.0, 5.2, 5.0 | 4.8, 4.2, 4.4 | | |

Three more runs of 1aacddf2, after further fixes, gave the solver 4.45 (on a busy host), 2.64 and 2.89; names 19, 17 and 14%; the longest call 43, 48 and 85 ms; and history 1.16, 1.12 and 1.10.
The rest was much the same. The manual covers all six.

## The rest

With each rank of 256 MB in a shell's pipeline, three snapshots of 3afd0b27 paused for 68, 68 and 45 ms.
Not measured on this code: DMTCP, cores to spare, extra memory, and thirty snapshots in a row.

## Earlier figures

These stood in the manual before. *Now* means 051ab22 from here on. Every sample, and the plots, are in `docs/reference/performance/` of 984b7dc8.

### One machine of the reference load

Eight ranks on four local nodes, all state rewritten every second, 30,000 messages a second each. A 32-core EPYC virtual
machine with one disk and Linux 6.18, which ran nothing else, though its host had other tenants. *Baseline* is
[`961cb86`](baseline.md) and *now* is `051ab22`. Both were measured with the same instruments:

    cutline bench -n 8 --nodes 4 --repeats 1 --seconds 4 --state 256M pause commit recovery memory cost overhead messages bytes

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
- **An agent's memory grows with its images**, and passes 128 MB at about 25 GB a machine ([storage.md](../docs/design/storage.md)).

L at 2 GB is no shorter than the baseline's, because this disk is the limit: it takes a few GB at 2 to 3 GB/s, and 34 GB at 0.8 to 0.9. The
round before held L against a burst, and [saw a miss that was none](store-hash.md#the-yardstick-was-wrong). At 256 MB, L is below 1, so that yardstick is no floor.

The last of these ran on the EPYC at `ad7c011`. The others ran on a 32-core Xeon that was busy with other work, eight cores being kept for them:

| `cutline bench ...` | Must | Now |
|---|---|---|
| `coupled -n 8 --nodes 4 --seconds 4`: o (%) | 0.5 | -13 (-16.5 to -10) |
| `lammps`, likewise | 0.5 | -0.9 (-2.3 to -0.3) |
| `large --repeats 1 --snapshots 1`, stores in memory, two runs: pause at 8 GB a rank (ms) | 100 | 24 and 36 |
| `threads --repeats 1 --snapshots 3`, one run: pause with 8 threads (ms) | 100 | 0, 0 and 21 |

### Beside DMTCP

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

### The formula on trial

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

### The reference load: a projection

4,000 ranks of 2 GB on 500 machines lose one every six hours, and ten times as many lose one every 36 minutes. **No such
run has been made.** This is the formula with the figures at 8 x 2 GB above, at the best interval up to nine minutes.

|  | o | C | L | R | 500 machines: T, goodput | 5,000 machines: T, goodput |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 2.6% | 19.6 s | 43 s | 31 s | 540 s, **92.1%** | 291 s, **80.5%** |
| now, every core busy | 0.0% | 10.6 s | 42 s | 27 s | 540 s, **96.5%** | 214 s, **86.9%** |
| now, cores to spare | 0.0% | 4.8 s | 42 s | 27 s | 453 s, **97.6%** | 143 s, **90.2%** |
| now, busy, at 500 MB/s | 0.0% | 10.6 s | 69 s | 48 s | 540 s, **96.2%** | 214 s, **84.7%** |

The row with cores to spare is the least sure. With the 1.8 s that `26ad218` measured for C, it would be 98.4%.
