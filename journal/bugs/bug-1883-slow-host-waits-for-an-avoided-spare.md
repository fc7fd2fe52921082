# B1883: A very slow host keeps its ranks while the only spare is being avoided (open)

**Found by** the simulator's check of liveness, in one of 100,000 seeds: 3000096745. It was not shown on real processes.

**How it shows.** A host's link moves 0.1 MB/s, and nothing commits for ten minutes beside an idle machine.

**Cause,** from reading that story. One machine's disk had hung just before, so it is avoided for ten minutes, and `has_better_spare` takes none that is. The wait should end by itself.

**No fix has been tried.** An avoided spare could be taken once the slow host has failed to save its ranks in time. That must not let ranks go back and forth between two bad machines.

**Test.** `a_slow_host_still_waits_for_a_spare_that_has_lately_hung` fails once that seed holds.
