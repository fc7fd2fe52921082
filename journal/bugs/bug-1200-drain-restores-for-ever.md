# B1200: A drain beside a slow spare restores for ever (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** The only spare had been named as slow. After `cutline drain`, the job was restored onto the same machines four times a second, and never committed.

**Cause.** The ranks were stopped as soon as any node was idle. The restore then chose by other rules, and preferred the drained node to one that is slow, hangs or lacks
processor features. So the request still stood. The moves after a cut, a second error and a second crash had the same mistake.

**Fix.** All four ask the restore's own plan whether the blocks would go to spares (`placement::has_spare_for`). That plan now takes a slow node before a drained or avoided one,
as the manual says. If no idle node will do, the request is void, and `cutline drain` refuses and says why.

**Not chosen.** Refusing a slow spare would leave the ranks on a machine that is about to be switched off, or that cannot reach its peers.

**Cost.** A restore within ten minutes of a machine's being avoided may use a slow spare where it used that machine.

**Tests.** `a_drain_moves_the_ranks_to_a_slow_spare_once` and `a_drain_is_void_while_no_idle_node_could_run_the_ranks`.
