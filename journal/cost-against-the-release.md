# The new saving path against the release 6651ccef

Both were release builds, run in turn three times on a quiet virtual machine with 32 EPYC cores, Linux 6.18 and one ext4 disk. The new one was 19fb9a76.
Both got the new benchmark and load: `cutline bench cost -n 8 --nodes 4 --state 2G --repeats 1 --snapshots 2 --cutline BUILD`. Every answer equalled stock Open MPI's, and no run is left out.
The machine's memory had been touched beforehand. The pause is the worst rank's sum of gaps of 10 ms or more.

| Build, run | Snapshot | C, s | C in memcpys | L, s | Pause, ms | Longest gap, ms | Own pause_ms_max | Own cost, s |
|---|---|---|---|---|---|---|---|---|
| old 1 | 1 | 20.11 | | 84.1 | 1304 | 667 | 17.8 | 24.41 |
| old 1 | 2 | 15.23 | 48.76 | 63.9 | 760 | 468 | 22.5 | 12.51 |
| new 1 | 1 | 14.81 | | 62.0 | 58 | 22 | 18.8 | 12.96 |
| new 1 | 2 | 5.17 | 13.28 | 56.1 | 30 | 18 | 13.7 | 5.14 |
| old 2 | 1 | 19.12 | | 74.1 | 1693 | 1300 | 19.8 | 22.86 |
| old 2 | 2 | 12.30 | 36.79 | 61.6 | 781 | 445 | 11.9 | 13.50 |
| new 2 | 1 | 10.26 | | 53.9 | 38 | 17 | 12.6 | 0.93 |
| new 2 | 2 | 5.15 | 15.55 | 51.7 | 29 | 22 | 9.4 | 6.31 |
| old 3 | 1 | 13.51 | | 73.2 | 1237 | 844 | 16.5 | 19.06 |
| old 3 | 2 | 15.79 | 35.99 | 63.4 | 911 | 649 | 8.1 | 18.24 |
| new 3 | 1 | 5.41 | | 59.1 | 24 | 16 | 9.7 | 9.18 |
| new 3 | 2 | 3.71 | 10.24 | 49.1 | 21 | 21 | 11.7 | 6.28 |

The pause meets its bar of 100 ms in six snapshots, where the bar asks for thirty. Most of the old pause was rank 0 looking for its stop file. `C` misses its bar of 8 memcpys,
and sealing each byte once is the next step. The ring, the doses and the early sync of polled paths were timed only together, so what each gives by itself is not known here.
The pace in the worst 200 ms, restores, short memory and other loads were not timed.

## Small files have become slower

This is `tools/bench/programs/files.c` as `solver --count 8000`, on four ranks with `--interval off`. Its files were not compared.

| Build, run | Stock, program's clock, s | cutline, s | Ratio | Stock, whole command, s | cutline, whole command, s |
|---|---|---|---|---|---|
| old 1 | 2.368 | 4.662 | 1.97 | 2.75 | 7.75 |
| new 1 | 2.353 | 4.840 | 2.06 | 2.74 | 10.61 |
| old 2 | 2.413 | 4.718 | 1.96 | 2.79 | 7.91 |
| new 2 | 2.362 | 4.782 | 2.02 | 2.74 | 10.43 |
| old 3 | 2.394 | 4.548 | 1.90 | 2.80 | 7.75 |
| new 3 | 2.390 | 5.086 | 2.13 | 2.78 | 10.81 |

The cause was not traced. We suspect the links of [B984](bugs/bug-984-tidying-harms-the-journal.md), which take a disk block each where short ones took none: this disk discards each block as it is freed, and most
of the loss lies outside the solver's own time. The two tests of power cuts at random also took 257 and 494 s among their neighbours, so `.config/nextest.toml` now starts them with no others.

## After sealing once and the new records: 724996e6

The method is the same, on a like machine. Every answer equalled stock Open MPI's, and no run is left out. The host was noisier during the first run of the release. The benchmark had five more lines, to print each snapshot's pace.

| Build, run | C, s: first; second | The second in memcpys | L, s | Pause, ms | Worst pace, % | Own pause_ms_max | Agents' time a rank, s |
|---|---|---|---|---|---|---|---|
| old 1 | 27.6; 16.8 | 42.0 | 79; 67 | 1483; 1476 | 0.4; 0.6 | 33; 21 | 6.3 to 7.1 |
| new 1 | 6.3; 6.1 | 15.3 | 50; 61 | 52; 31 | 40; 37 | 19; 21 | 2.0 to 2.1 |
| old 2 | 17.9; 16.1 | 40.7 | 73; 62 | 1547; 536 | 1.1; 1.4 | 19; 21 | 4.7 to 5.1 |
| new 2 | 3.3; 4.2 | 11.1 | 44; 60 | 38; 27 | 43; 51 | 8; 11 | 2.2 |
| old 3 | 19.8; 17.4 | 41.3 | 77; 67 | 1334; 683 | 1.0; 1.8 | 25; 17 | 5.2 to 5.5 |
| new 3 | 3.0; 3.0 | 7.0 | 49; 53 | 31; 21 | 55; 57 | 8; 15 | 1.7 to 1.8 |

**No gain in the second snapshot's C is shown** over 19fb9a76, whose range lies inside this one. The agents take about 2 s a rank, or five memcpys, and C scatters by more than that, because the pace between snapshots drifts.
So a better meter stands in the way as much as the copying does. The three runs project to 97.2, 97.6 and 98.0% goodput, the last just under the target.

| `bench files --state 64M` | Solver, over stock | History, over stock | Name calls, % of stock | Undoing 10,000 files, s | A restore with none, s |
|---|---|---|---|---|---|
| old | 3.18, 3.31, 3.84 | 1.04, 1.09, 1.07 | 7.7, 8.8, 9.0 | 5.14, 6.76, 5.12 | 0.36, 0.25, 0.33 |
| new | 2.40, 2.36, 2.19 | **1.13, 1.16, 1.23** | 19.9, 18.5, 19.9 | 1.79, 1.51, 1.66 | **0.48, 0.37, 0.37** |

History and the empty restore have become slower, and neither cause was traced. Through shared memory, the runs' median latencies were 1.05 to 1.19 times stock's, against 1.18 to 2.13, and their rates 0.61 to 0.73, against 0.45 to 0.51.

## What an append costs: b41065e5

Two ranks each made 8,192 appends of 256 MB in all, without snapshots, under `perf` on a loaded machine. Both were release builds, run once and at the same time. A rank's appends took 0.52 s of processor
time on 6651ccef and 0.67 s now. In a run without `perf` they took 0.47 s now, and 0.13 s under stock MPI. The largest new part is the seal, which is set before and after each append: 60 ms for `fsetxattr`, and 9 ms for more `statx`.
With snapshots, the look for room adds 18 ms for `fstatfs`. The rest is spread thinly. The first setting of the seal is what keeps an interrupted write from passing for an edit, so nothing was changed.

That is about 3% of the benchmark's time, and so does not explain all of the loss. With an interval of one second, the new build also committed 17 snapshots where the old one committed 6, so the
benchmark may now pay for more of them. That was not checked on a quiet machine.
