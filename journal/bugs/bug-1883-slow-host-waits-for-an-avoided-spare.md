# B1883: A very slow host keeps its ranks while the only spare is being avoided (fixed)

**Found by** the simulator's check of liveness, in one of 100,000 seeds: 3000096745. It was not shown on real processes.

**How it showed.** A host's link moved 0.1 MB/s, and nothing committed for ten minutes beside an idle machine.

**Cause.** That machine's disk had hung just before, so it was avoided for ten minutes, and `has_better_spare` takes none that is.

**Fix.** Once a commit is 210 s overdue beside a slow host, and there is no other idle node, the machines that are avoided only for a hang that has ended become ordinary spares.
Those that are avoided for errors, for cuts in the network or for slowness stay so.
Ranks cannot go back and forth: the slow host counts as replaced for an hour, and ranks that return to it after a loss are not moved again in that time.

**Test.** `a_slow_host_does_not_wait_for_a_spare_that_has_lately_hung` runs that seed.
