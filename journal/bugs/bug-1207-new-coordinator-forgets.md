# B1207: A new coordinator starts the interval again, and forgets a drain (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** After the death of a coordinator without ranks, 114 s passed between two commits with `--interval 60s`. After any coordinator's death, ranks went back to a drained machine.

**Cause.** Both were only in the coordinator's memory. A drain was even forgotten when its machine was cut off for 5 s.

**Fix.** The interval goes on from the time of the last commit in the record. A wrong clock makes the next snapshot early, or at worst as late as it was. Drains are in the orders that every node hears, and a new coordinator takes them from
there. They outlast a cut too.

**Cost.** The orders carry the names of drained machines.

**Left.** A drain is forgotten if the coordinator changes while the drained machine is cut off or has had to take ranks again, or if the new coordinator has heard no other. The ten minutes for which a machine is avoided still end with the coordinator.

**Tests.** `a_new_coordinator_keeps_to_the_interval_of_the_last` and `a_drain_outlasts_a_cut_and_the_coordinator`.
