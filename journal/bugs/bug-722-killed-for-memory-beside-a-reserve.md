# B722: A rank that grows in one call can be killed for the memory that its reserve holds (open)

**How it showed.** A rank of 250 MB, in a control group of 1,200 MB, mapped 920 MB more with `MAP_POPULATE` while a snapshot was being prepared. That fits, but not beside
the reserve of [B95](bug-095-pause-of-large-ranks.md). The kernel killed the rank, and the job went back and ran on. A rank that touched 850 MB of new memory itself was not killed, in two runs.

**The cause.** The keeper gives the reserve up when memory runs short, and did so by unmapping it. That waits for the lock on the address space, which the program's call holds to its end.

**What was done.** The keeper first frees the pages with `MADV_DONTNEED`, which can share that lock. With a reserve of 130 MB or more standing and the cut held back by another rank,
three runs of three were killed before, and neither of two afterwards.

**Left open.**

- If the call begins just as the reserve is complete, the kernel still killed something in about half of the runs. The keeper was then seen waiting in a `munmap`, probably that of the pages
  that warm memory. At the cut it waits for the program's threads, and does not look at the memory either.
- `MADV_FREE` on the reserve was tried, and the case held. Such pages count as cached files even after a write, so the checks on memory were made to count them as used. Independent testing showed that this refuses
  a program that has freed much memory so itself (B1933), and both were taken out. The checks would have to tell the reserves' pages from all others.
- `limits/b722_rank_is_killed_beside_its_reserve.py` in `tests/known-issues` shows the kill, by holding the keeper with `ptrace` where a real run depends on who runs first. It is void if the machine
  has no huge pages for a reserve. No test shows the part that was done.

**Found by** a tester who attacked the fix of B95.

**Since then,** [the ring](../ring-and-doses.md) has replaced the reserve. It lasts between snapshots, so a rank that grows faster than its agent reacts can be killed at any time, and not only before a cut.
Its case takes snapshots until the control group has a ring of 120 MB, and is void if it gets none.
