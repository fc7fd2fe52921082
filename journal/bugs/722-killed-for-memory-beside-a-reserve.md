# B722: A rank that grows in one call can be killed for the memory that its reserve holds (open)

**How it showed.** A rank of 250 MB, in a control group of 1,200 MB, mapped 920 MB more with `MAP_POPULATE` while a snapshot was being prepared. That fits, but not beside
the reserve of [B95](095-pause-of-large-ranks.md). The kernel killed the rank, and the job went back and ran on. A rank that touched 850 MB of new memory itself was not killed, in two runs.

**The cause.** The keeper gives the reserve up when memory runs short, and did so by unmapping it. That waits for the lock on the address space, which the program's call holds to its end.

**What was done.** The keeper first frees the pages with `MADV_DONTNEED`, which can share that lock. With a reserve of 130 MB or more standing and the cut held back by another rank,
three runs of three were killed before, and neither of two afterwards.

**Left open.**

- If the call begins just as the reserve is complete, the kernel still killed something in about half of the runs. The keeper was then seen waiting in a `munmap`, probably that of the pages
  that warm memory. At the cut it waits for the program's threads, and does not look at the memory either.
- `MADV_FREE` would let the kernel take the reserve back by itself. It was not tried, because such pages count as cached files, and so would hide the clone's copies from the checks on memory.
- `limits/b722_rank_is_killed_beside_its_reserve.py` in `tests/known-issues` shows the kill, by holding the keeper with `ptrace` where a real run depends on who runs first. It is void if the machine
  has no huge pages for a reserve. No test shows the part that was done.

**Since [the ring](../ring-and-doses.md)** there is no reserve in the rank. The agent holds that memory and gives it back by itself, without the rank's lock.
The kernel still cannot, so the kill remains possible if the agent gets no core in time. The reproducer now stops the agent.

Under the same number, most snapshots were given up with memory 87% full, and all after a restore (14 given up, 3 commits). The store's 40 MB of buffers took
half of what was left, which is where a clone gives up. They now come only from what is free beyond the margin: 6 commits of 6.

**Found by** a tester who attacked the fix of B95.
