# B1543: Ranks stay on a host that reaches too few disks for their copies (open)

**Found by** the simulator's check of liveness, in seed 3000001492. It was not shown on real processes.

**How it shows.** A host is cut off from all spares, and the only peer that it reaches has a full or hung disk. The ranks run on, but nothing commits. The stale commit is warned of. It takes two faults, in a job of few machines.

**Cause.** Only the ranks' own channels, and the fetches of a restore, count as a hindrance.

**Not tried.** Moving the ranks gives up the unsaved work, and the host may have the only copy in reach. A job that is running would then stand still.

**Test.** `ranks_leave_a_host_that_reaches_too_few_disks`, which is expected to fail.
