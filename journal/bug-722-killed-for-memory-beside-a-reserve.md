# B722: A rank that grows in one call can be killed for the memory that its reserve holds (fixed)

**How it showed.** A rank of 250 MB, in a control group of 1,200 MB, mapped 920 MB more with `MAP_POPULATE` while a snapshot was being prepared. That fits, but not beside
the reserve of [B95](bug-095-pause-of-large-ranks.md). The kernel killed the rank, and the job went back and ran on. A rank that touched 850 MB of new memory itself was not killed, in two runs.

**The cause.** The keeper gives the reserve up when memory runs short, and did so by unmapping it. That waits for the lock on the address space, which the program's call holds to its end.

**What was done.** The keeper first frees the pages with `MADV_DONTNEED`, which can share that lock. With a reserve of 130 MB or more standing and the cut held back by another rank,
three runs of three were killed before, and neither of two afterwards.

That was not enough. If the call began just as the reserve was complete, the kernel still killed something in about half of the runs: it all depended on the keeper's getting a core in time.

**Fix.** The reserve, and the pages that warm memory for it, are marked `MADV_FREE`. The kernel takes back whatever the clone has not yet written to, rather than kill anything.
Such pages stay on the lists of cached files even after a write, which would hide the clone's copies from the checks on memory. Those now count only as much of the lists as files account for.

**Cost.** One call for each 2 MB of the reserve. Memory that a program has marked so itself no longer counts as free, so a rank may be held sooner.

**Tests.** `the_kernel_takes_back_all_of_a_reserve_that_has_not_been_written_to`. `quiet/b722_rank_is_killed_beside_its_reserve.py` holds the keeper with `ptrace`; it is void if the machine has no huge pages to give.

**Found by** a tester who attacked the fix of B95.
