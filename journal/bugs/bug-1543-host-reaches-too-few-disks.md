# B1543: Ranks stay on a host that reaches too few disks for their copies (fixed)

**Found by** the simulator's check of liveness, in seed 3000001492. It was not shown on real processes.

**How it shows.** A host is cut off from all spares, and the only peer that it reaches has a full or hung disk. The ranks run on, but nothing commits. The stale commit is warned of. It takes two faults, in a job of few machines.

**Cause.** Only the ranks' own channels, and the fetches of a restore, count as a hindrance.

**Fix.** Once its copies have failed for 90 s, its ranks go to a spare, provided that other machines or the archive have all of the commit.
A host is left only once for each commit, so a job whose copies fail everywhere still runs to its end.

**Cost.** The unsaved work is done again, even if the cut would have healed.

**Test.** `ranks_leave_a_host_that_reaches_too_few_disks`.
