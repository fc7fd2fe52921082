# B1692, B1693: A restore waits although the piece could be had another way (open)

**Found by** the simulator's check of liveness, once that had been made strict. Neither was shown on real processes. Each takes lasting faults of all the holders of one piece.

| Bug | Seed | How it shows | Cause |
|---|---|---|---|
| B1692 | 3000000291 | A piece comes from its last holder at 0.1 MB/s, though the archive has it. | `turn_to_archive` takes the archive only for a piece that no live machine holds. |
| B1693 | 3000000732 | The last holder reaches one healthy machine, which is not the coordinator. The restore names it, and waits. | By reading, a node that is not in the roster does not find that way into the tree. |

**No fix has been tried.** For B1692 the restore would have to begin again, and a damaged archive would then stop a run that the slow holder could have served.

**Test.** `sieges_of_open_bugs_still_stop_the_commits` fails once one of them holds.
