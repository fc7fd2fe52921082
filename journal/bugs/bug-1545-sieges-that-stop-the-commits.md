# B1545, B1546, B1547, B1690, B1691: Faults that last stop all commits beside healthy machines (fixed)

**Found by** the simulator's check of liveness, B1691 only once that had been made strict. None was shown on real processes. In each, no snapshot committed for ten minutes.

| Bug | Seed | How it showed | Cause | Fix and cost |
|---|---|---|---|---|
| B1545 | 3000011630 | Copies waited for a machine that had been named slow, and was alone in its rack. | `Spread::for_commit` counted its domain. | After 90 s it does not. That commit is in fewer racks, with a warning, until the repair has caught up. |
| B1690 | 3000012484 | One slow spare stopped the commits, with racks enough. | A copy was late only in comparison with the faster half, and most pieces went to that spare. | A copy to a slow machine is late after 90 s in any case. |
| B1546 | 3000007737 | Two machines were partly cut off. Healthy ones were blamed and moved, until no spare was left. | Blame went by the quarrels among the present hosts alone. | With no spare left, it is shared out anew, by all pairs that have failed in ten minutes. Each try costs a restore. |
| B1547 | 3000007112 | A host with a full disk handed its piece to a peer that reached nobody else. | A relayed piece leaves its host once. | After 90 s the snapshot is aborted, and the next takes another peer. |
| B1691 | 3000012585 | No new host reached a holder of its piece, though a third machine did. | Pieces were fetched only directly. | After 10 s of failures, a third machine is given a copy. |

**Tests.** Those seeds, each under its bug's number in `tools/sim/tests/promises/seeds.rs`.
