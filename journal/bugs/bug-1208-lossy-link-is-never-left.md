# B1208: A machine that loses packets keeps its ranks (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** With 15% of one machine's incoming packets lost, the job ran at a fifth of its pace beside an idle spare.

**Cause.** A lossy link is often quick for one probe. The best of three was taken, and one quick probe cleared the verdict.

**Fix.** After a slow probe, a reading is the mean of up to eight, which end at the first slow one. So a link that is simply slow carries no more probes than before.

**Cost.** Up to 2 MB for each reading, for eight readings after a slow one.

**Left.** A loss that seldom makes TCP wait for its timeout is not seen. Only 15% was tried.

**Test.** `a_link_that_stalls_in_every_third_probe_is_slow`. In the reproducer, the machine was named after 11 s and left after 70 s.
