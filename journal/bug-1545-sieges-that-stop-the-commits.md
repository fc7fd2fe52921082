# B1545, B1546, B1547: Faults that last, and still stop all commits beside healthy machines (open)

**Found by** the simulator's check of liveness. None was shown on real processes, and no fix has been tried. In each, no snapshot commits for ten minutes.

| Bug | Seed | How it shows | Cause, by reading |
|---|---|---|---|
| B1545 | 3000011630 | Copies wait for a machine that has been named slow, if it is alone in its rack. One fault is enough. | `Spread::for_commit` counts its domain. |
| B1546 | 3000007737 | Two machines are partly cut off. Healthy ones are blamed and moved, until no spare is left. | Blame goes by the count of quarrels among the present hosts. |
| B1547 | 3000007112 | A host with a full disk hands its piece to a peer that reaches nobody else. | A relayed piece leaves its host once, and the snapshot is not aborted. |

Seed 3000012484 stops the commits with one slow spare too, but has racks enough. Its cause is not known.

**Test.** `sieges_of_open_bugs_still_stop_the_commits` fails once one of them holds.
