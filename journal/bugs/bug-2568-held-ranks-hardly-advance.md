# B2568: With `--store archive`, held ranks hardly advance, and the pause does not show it (open)

With `--store archive`, the ring is a tenth of the state, so that a snapshot takes less than a quarter of it. A program that rewrites its memory is held while the clone has no lead, and hardly advances until its image is written.

With a debug build under a load of 200, its longest gaps were 68 and 110 ms, against about 30 before the holds. That misses the aim of 100 ms, and `pause_ms_max` does not count those gaps.
[Short memory](../short-memory.md) has the method, and what was tried.

**Since then,** `pause_ms_max` [counts the holds](../the-ranks-side.md). The ranks are still held.
