# B95: The pause is over 100 ms for large ranks on busy cores, and is reported as less (open)

**How it shows.** At 493d1ef, twelve snapshots of `cutline bench cost -n 8 --nodes 2 --state 2G` on a quiet machine paused for 25, 60, 62, 62, 81, 98, 154, 154, 250, 1,614, 1,737 and 3,645 ms. At 256 MB the worst of nine was 39 ms.

**The cause.** It is not known. [A new data path](set-aside-data-path.md) did not cure it.

**Not fixed. What is left to try:** Trace the gaps of a failing snapshot, and then save at a low, even rate.
