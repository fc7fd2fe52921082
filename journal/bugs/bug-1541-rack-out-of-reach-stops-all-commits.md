# B1541: A host that cannot reach the only other rack stops all commits (fixed)

**Found by** the simulator's check of liveness, in seeds 3000000865, 3000001507 and 3000001791. It was not shown on real processes.

**How it showed.** Every snapshot aborted or stayed open, although a machine in the host's own rack could take the copy.

**Cause.** The other rack still reached the coordinator, so it counted among the domains that a commit needs.

**Fix.** A domain to which some node's copies have all failed for 10 s holds no commit up, like a [full one](bug-1206-full-rack-stops-all-commits.md). A warning says so, and the repair keeps trying.

**Cost.** Meanwhile a commit may have its copies in one rack.

**Test.** Those seeds, in `sieges_that_found_bugs_stay_clean`.
