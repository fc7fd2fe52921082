# B1201: A restore waits in silence for a spare that cannot fetch (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** A spare reached the coordinator, but not the holders of its piece. The job stood in `restoring` for ever, with no warning, beside a healthy spare.

**Cause.** A fetch that failed for anything but the host's disk was ordered again without limit.

**Fix.** A host whose fetch fails again 10 s or more after its first failure in this restore holds everybody up, like one that cannot reach its peers. It is named, avoided for ten minutes,
and its blocks go to another spare. With none, a warning says so and it tries on. Only failures count, so a copy that is merely slow moves nobody.

**Cost.** If the fault is the only holder's, each spare is tried once before the job waits.

**Left.** A repair that keeps failing is still not named.

**Tests.** `a_spare_that_cannot_fetch_its_piece_is_named_and_another_is_used` and the one after it.
