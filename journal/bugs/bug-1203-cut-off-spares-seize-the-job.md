# B1203: Two cut-off spares seize the job again and again (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** Two idle spares lost their path to the working machines, but reached each other and a site's etcd. The two sides deposed each other every 5 s, and nothing committed.

**Cause.** Only a coordinator that had been quite alone became more patient, and any heartbeat ended that.

**Fix.** A coordinator says in its orders that it cannot run the job. All who have heard that become more patient when a coordinator whom they cannot hear ends the term. Only a coordinator that has placed the ranks ends that patience.
It never delays the succession of a coordinator that the node has heard.

**Not chosen.** Counting every term in which no rank was placed would hit the working side too, which needs some seconds to give the spares up.

**Cost.** As for a lone node: up to two seizures at first, and one whenever the ledger has had no write for 18 minutes. If both sides are too few, or the working side's coordinator is replaced and dies unheard, an election can take that long.

**Test.** `two_spares_that_reach_only_each_other_and_the_ledger_soon_leave_the_job_alone`.
