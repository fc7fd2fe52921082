# Snapshots on links, before and after the window

`scripts/snapshots/bench.py` took these on quiet virtual machines with 32 EPYC cores; [the manual](../docs/reference/benchmarks.md#a-modelled-network) has the method. Every job's checksum was right.
"After" is 05c83f08, unless another commit is named. Its network rows have three jobs of five snapshots for each coupling. d929322e's have three jobs of two, or two jobs for loose ranks at 10 Gbit/s.
Only two of those, with close ranks at 10 Gbit/s, took turns with 05c83f08. The others took turns with c19f23a7 or eebd5f98, on other machines of the same kind.

| Every core busy | d929322e | After | Must | Verdict |
|---|---|---|---|---|
| Worst pause at 1 Gbit/s, close; loose, ms | 5,807; 3,374 | 81; 340 | 100 | Met; missed |
| The same at 10 Gbit/s, 8.8 GB a node | 507; 452 | 96; **3,472** | 100 | Met; missed, and **worse** |
| The same with uneven messages, four nodes of 2.4 GB, two snapshots | Not run | 314 | 100 | Missed |
| Pace in the worst 200 ms at 1 Gbit/s, close; loose, % | 1-10; 6-44 | 28-39; 43-62 | 50 | Missed |
| The same at 10 Gbit/s | 19-39; 44-52 | 23-38; **19-43** | 50 | Missed |
| The same on local nodes, 8 x 1 GB, on disk | 49-75 | 51-65 (eebd5f98) | 50 | No change |
| C there, in memcpys, three later snapshots | 3.0, 8.9, 11.0 | 3.5, 6.7, 7.6 (eebd5f98) | 5.2 | Missed; within the noise |
| C at 8 x 2 GB, stores in memory, s; a memcpy took 0.3-0.6 | 3.3-4.8 (3884f546) | 2.8-4.7 (0debc362) | 5.2 memcpys | Missed; no change |
| C at 1 Gbit/s, close; loose, s | 3.4-6.2; 1.1-3.4 | 0.6-1.6; 0.5-1.1 | | |
| C at 10 Gbit/s, close; loose, s | 7.0-11.6; 3.2-3.8 | 4.4-5.7; **4.2-5.7** | | |
| C at 10 Gbit/s over that with no limit (3.1 s, one job) | Not run | 1.7 | 1.2 | Missed |
| L of later snapshots over the link's time, 1; 10 Gbit/s | 2.0-3.6; 2.8-3.2 | 1.4-1.9; 1.3-1.7 | 1.3 | Missed |
| L over the disk's time, which itself was 9 to 20 s | 1.3, 1.4, 2.7 | 0.9, 1.3, 1.7 (eebd5f98) | 1.3 | Within the noise |
| A snapshot of 500 machines, over a plain copy | 2.1-2.3, earlier | Not run | 2 | |
| `pause_ms_max` over the program's meter | 0.003-0.5 | 0.30-0.98 | 0.5 | Met in 52 of 60; the others paused for 61 ms or less |
| Projected goodput | 95.0% | 96.5% | 98% | Missed |

The goodput takes C as twice the median of close ranks' later snapshots at 10 Gbit/s (9.2 s before, 5.3 after), with L = 52 s, R = 20 s, a failure every six hours and the longest interval, 540 s.
98% needs a C of 3.0 s for 16 GB, where we project 10.5.

## Where the time goes

Two nodes of eight close ranks at 10 Gbit/s, whose link needs 7.2 s. Figures are medians of the three jobs' later snapshots. With two nodes, "half" is the mean of both, and there is no tail to speak of.

| Phase | d929322e: half, all done; lost, s | After: half, all done; lost, s | Worst pace after, % |
|---|---|---|---|
| Prepare | 0.06, 0.06; 0.02 | 1.36, 1.38; 0.31 | 69 |
| Cut | 0.08, 0.08; 0.02 | 1.40, 1.41; 0.02 | 52 |
| Own copy, while the second begins | 5.3, 5.4; 2.2 | 7.5, 7.6; 3.2 | 32 |
| The rest of the second copy | 19.8, 22.8; 7.2 | 10.9, 11.2; 1.6 | 39 |

| Seconds for each rank | d929322e | After | After, with no limit on the link |
|---|---|---|---|
| The rank is off its core | 2.7 | 2.6 | 2.2 |
| Of that: receiver, own write, sender, clone | 1.2, 0.6, 0.4, 0.3 | 1.0, 0.8, 0.4, 0.3 | 0.9, 0.6, 0.3, 0.3 |
| The rest of C, mostly waiting for other ranks and messages | 6.5 | 2.7 | 1.0 |

## What stands in the way

- **The work itself.** With no limit on the link, ranks are off their cores for 2.2 s for each gigabyte, or about seven memcpys. Stores in memory are half of that: on a disk it is 0.9 to 1.0 s.
  So the projection is pessimistic for a machine whose disk keeps up. No such disk was at hand.
- **The link still adds 2.2 s to C,** and only 0.4 of that is time off the core. We have not traced the rest.
- **Loose ranks pay for a quick copy** ([B3601](bugs/bug-3601-loose-ranks-wait-for-each-other.md)). They are off their cores as long as before, but within 11 s in place of 20, and their time in the kernel rose
  from 0.4-0.7 s to 1.3-1.8. It came with the window: efa1a6e8, which lacks the rations, paused them for 1,427 to 4,426 ms.
- **Preparing takes up to 1.5 s** in later snapshots at this size, against 0.06. 3884f546 took 0.8 s on local nodes, so it is older than the window. It is untraced.

## What the bug fixes cost

d929322e and 3884f546, which has about 160 more fixes, took three turns each with `scripts/costs/measure.py CUTLINE files calls`. On 05c83f08 the one run of the files reached our time limit, so its changes to the journal are untimed.

| | d929322e | 3884f546 |
|---|---|---|
| Small files, time over stock's | 2.02-2.41 | 2.19-2.35 |
| History, likewise | 1.14-1.19 | 1.11-1.15 |
| Creating a file, µs | 431-695 | 432-934 |
| Writing 1 MiB, µs | 452-472 | 454-580 |
| C at 8 x 1 GB on local nodes, stores in memory, two jobs, s | 1.9-2.9 | 1.6-2.1 |

**A fresh machine's first jobs are left out of that last row.** d929322e's did not end in 70 s, and 3884f546's paused for up to 901 ms. From then on we touched most of the memory first.
One first job still paused for 4,861 ms, under 3884f546, while the machine's host was busy.
