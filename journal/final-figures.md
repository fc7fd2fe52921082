# Thirty snapshots, recovery, files and `plan` on a quiet machine

[Earlier runs](cost-against-the-release.md) had six snapshots, where the bar asks for thirty, and no restore. These fill the gaps.

All were release builds on virtual machines with 32 EPYC cores and one ext4 disk, which ran nothing else, though their hosts had other tenants. The release 6651ccef ("old") and the new code took turns three times.
Both were measured by the new `cutline bench`, with `--repeats 1 --cutline BUILD`. Memory had been touched before the runs at 2 GB. Every `bench` that finished gave stock Open MPI's answer, and no run is left out.
The code that followed ccf48092, up to a1bb21c2, changes only the handling of files, and was not timed.

## Snapshots and recovery at 8 x 2 GB

Runs 1 to 3 are `cutline bench snapshot -n 8 --nodes 4 --state 2G --snapshots 4` of b41065e5, and the same with one snapshot of the release.
Runs 4 to 6 are `bench cost` with `--snapshots 6` of ccf48092, on another machine, with one more line in the benchmark to print the pace. The release did not repeat those.
The host's delay is how long all virtual processors waited for real ones during the whole run.

| Run | Pauses in order, ms | Worst pace, % | First C, s | Later C by size, s | L, s | R, s | The host's delay, s |
|---|---|---|---|---|---|---|---|
| old 1 | 863 | 1.7 | 16.8 | | 72 | 20.0 | 0.2 |
| new 1 | **888**, 83, 67, 48 | 32 to 40 | 7.2 | 2.4, 3.2, 4.2 | 50 to 60 | 7.7 | **30.1** |
| old 2 | 419 | 2.7 | 23.7 | | 71 | 23.7 | 2.9 |
| new 2 | 36, 27, 33, 67 | 33 to 43 | 3.3 | 2.1, 2.8, 3.1 | 42 to 56 | 19.6 | 0.4 |
| old 3 | 1426 | 0.1 | 16.2 | | 76 | 18.9 | 0.2 |
| new 3 | 34, 15, 57, 42 | 38 to 58 | 0.3 | 1.0, 4.2, 5.1 | 47 to 61 | 20.1 | 3.3 |
| new 4 | 29, 24, 33, 18, 12, 36 | 37 to 62 | 4.6 | -1.3, 1.0, 1.4, 4.5, 6.4 | 47 to 63 | | 7.2 |
| new 5 | 26, 16, 38, 43, 27, 37 | 44 to 56 | 5.7 | -3.0, -0.8, 2.9, 4.5, 6.6 | 48 to 64 | | 0.5 |
| new 6 | 16, 14, 54, 17, 31, 24 | 41 to 62 | 3.1 | -1.1, -0.8, 0.3, 5.1, 5.7 | 45 to 56 | | 4.0 |

- **The bar of 100 ms in thirty snapshots is missed, by one.** Its 888 ms are the sum of many gaps, of which the longest was 51 ms, and `pause_ms_max` said 60. We suspect the host, whose delay was highest in that run.
  That is not proved: the stock run that followed had no gaps, and the delay is known only for the run as a whole.
- **The pace misses 50%** in 22 snapshots of 30.
- **C is about a fifth of the release's,** by the first snapshots. The later ones have a median of 2.9 s, or 8.6 memcpys, against a bar of 8. Five are negative, so the meter errs by 3 s or more,
  and it cannot tell the two new commits apart. The agents' own time is steadier: 1.7 to 2.2 s a rank for b41065e5, 1.5 to 2.2 s for ccf48092, and 4.9 to 6.2 s for the release.
- **L** is 1.0 to 1.4 times what the disk needs, against the release's 1.5 to 1.9 and a bar of 1.3.
- **R shows no gain.** Detection takes 4.3 to 4.9 s of it. The rest is 1.7 and 2.1 times the disk's time in runs 2 and 3, against the release's 1.9 to 2.4 and a bar of 1.3.
  We do not know why run 1 took only 7.7 s, which is less than the disk needs, so it should not be relied on.

With the worst later costs, C = 6.6 s, L = 64 s and R = 20 s, and a failure every six hours, the best interval is 534 s and the projected goodput is **97.1%**.
The medians of 2.9, 52 and 20 s give 98.0%. Both take the steady overhead for zero, so the target of 98% is not shown.

## At 8 x 256 MB

This is `bench snapshot` with `--state 256M --snapshots 2`, of ccf48092. The release's first two runs did not finish within the 70 s that we had allowed them; its third took 67 s.

| Run | Pauses by size, ms | Worst pace, % | C, s: first; second | The second in memcpys | L, s | R, s |
|---|---|---|---|---|---|---|
| new 1 | 14, 17 | 58, 60 | 0.47; 0.59 | 14 | 3.0, 5.3 | 4.9 |
| new 2 | 13, 23 | 56, 62 | 0.51; 0.53 | 12 | 2.6, 3.5 | 4.8 |
| old 3 | 0, 64 | 27, 41 | 3.48; 1.99 | 37 | 7.5, 7.5 | 5.4 |
| new 3 | 11, 13 | 63, 63 | 0.48; 0.46 | 11 | 2.7, 3.3 | 4.7 |

## Files

This is `cutline bench files --state 64M --snapshots 2`, of ccf48092.

| Build | Solver, over stock | History, over stock | Name calls, % of stock | Undoing 10,000 files, s | A restore with none, s | The longest call, ms |
|---|---|---|---|---|---|---|
| old | 2.90, 3.19, 3.01 | 1.13, 1.08, 1.13 | 8.1, 8.1, 8.2 | 5.41, 4.57, 7.79 | 0.22, 0.37, 0.35 | 98, 90, 60 |
| new | 2.42, 2.26, 2.22 | 1.14, 1.15, 1.14 | 17.0, 18.4, 18.2 | 2.06, 1.56, 1.55 | 0.36, 0.39, 0.36 | 62, 26, 44 |

History is still slower than the release's, but by less than it seemed. The cause has not been traced.

## LAMMPS between snapshots

`cutline bench lammps -n 8 --nodes 4` gave an overhead of -0.47, -1.05 and -1.27% for b41065e5, and of 0.17, 0.56 and 1.01% for the release.

## The prediction of `cutline plan`

This is `cutline plan --trial 24s --failure-every 20s --check 8` of b41065e5, with four ranks. The two programs ran at the same time, on twelve cores each.

| Program | Predicted, % | Measured, % | Error, points | The overhead in the prediction |
|---|---|---|---|---|
| LAMMPS | 61.6 | 60.1 | 1.5 | 0.9% |
| LAMMPS | 61.9 | 64.7 | -2.8 | 1.2% |
| LAMMPS | 63.0 | 57.4 | 5.7 | -0.6% |
| The coupled example | 59.6 | 63.5 | -3.9 | 1% was assumed, since it printed too few lines |
| The coupled example | 69.9 | 68.5 | 1.4 | -10.5%, which is not credible |
| The coupled example | 60.3 | 61.9 | -1.6 | 1% was assumed |

**The aim of two points is met in three runs of six.** The errors average 0.1 points, so they show no bias. The measured goodput of like runs spreads over seven points, so this check is itself too coarse for the aim.

## Not measured

DMTCP in the same run, since Debian has no package of it. There was no time for the baseline 961cb86, scattered writes or short memory.
