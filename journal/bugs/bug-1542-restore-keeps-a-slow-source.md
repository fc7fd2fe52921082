# B1542: A restore keeps fetching from a slow holder after a healthy one has come back (fixed)

**Found by** the simulator's check of liveness, in seeds 3000001198, 3000002275 and 3000002405. It was not shown on real processes.

**How it showed.** One holder rebooted, and the other had a very slow link. The restore took over ten minutes.

**Cause.** Copies were ordered anew only at the moment when a node was named slow.

**Fix.** A copy from a slow node is ordered anew whenever a healthy holder is there whose route has not failed.

**Cost.** What had come from the slow one may be fetched again.

**Test.** Those seeds, in `sieges_that_found_bugs_stay_clean`.
