# B2521: A machine that hangs while it is shut down leaves with the last copy (fixed)

**Found by** the simulator, with the seed 3000702733. It was not shown on real processes.

**How it showed.** A host had SIGTERM, and the other holder of its piece lost its disk. The file server hung, so the host was given up just as a new machine began to fetch from it. It was then let go at once, with no warning to keep its disk.

**Cause.** A node that has been given up counts as no holder, so the handover saw nothing that would go with it.

**Fix.** For a piece that no staying machine has, the handover asks all leaving nodes, given up or not. Such a node stays, and serves its copy when the hang ends.

**Test.** `a_machine_that_is_given_up_for_a_hang_does_not_leave_with_the_last_copy` runs that seed.
