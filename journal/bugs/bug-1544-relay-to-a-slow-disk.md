# B1544: A snapshot waits for a slow disk to which a full one has handed its piece (fixed)

**Found by** the simulator's check of liveness, in seed 3000003465. It was not shown on real processes.

**How it showed.** A snapshot stayed open for over ten minutes beside three healthy spares.

**Cause.** A relayed piece leaves its host once, so it gets no second copy beside a straggler.

**Fix.** Once that peer has been slow for 30 s, the snapshot is aborted. The next avoids it.

**Cost.** One snapshot.

**Test.** That seed, in `sieges_that_found_bugs_stay_clean`.
