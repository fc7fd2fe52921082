# B3601: Loosely coupled ranks' gaps add up to more than 100 ms (open)

**Found by** the benchmark of a modelled network.

**How it showed.** Ranks that meet every 11 ms have no single gap of 100 ms in a snapshot, but many of 10 to 70 ms. Those add up to 0.3 s at 1 Gbit/s, and to seconds at 10.

**Cause.** The cores lose unlike shares of their time, so a rank that has lost little waits for one that has lost much. [The copy's window](../the-copys-window.md#what-the-window-costs-loose-ranks) has made that worse at 10 Gbit/s, since the same work is done in half the time.

**Fix.** None has been found.

**Test.** The cases `1G-loose` and `10G-loose` of `scripts/snapshots/bench.py`.
