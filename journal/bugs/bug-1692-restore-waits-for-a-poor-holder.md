# B1692, B1693: A restore waits although the piece could be had another way (fixed)

**Found by** the simulator's check of liveness, once that had been made strict. Each takes lasting faults of all the holders of one piece.

| Bug | Seed | How it showed | Cause | Fix |
|---|---|---|---|---|
| B1692 | 3000000291 | A piece came from its last holder at 0.1 MB/s, though the archive had it. | The archive served only pieces that no live machine held. | If every holder is slow or has failed to send, the host reads the archive too, and uses what comes first. |
| B1692 | 3000001586 | Likewise, though a third machine reached a quick holder. | Third machines were tried only if no holder was in reach. | They are also tried beside a slow one. |
| B1693 | 3000000732 | The last holder reached one healthy machine, and the restore waited for it. | A node without a heartbeat tried only its parent, the coordinator and three others of its last roster. | After one round of those, every other call goes to any address that it knows of. |

**Why a race.** Turning to the archive alone would let a damaged archive stop a run that the slow holder could serve. Now its failure is a warning.
Calling a peer's copy off used to cancel a read of the archive as well, and no longer does.

**What failed on the way.** Once such nodes found the tree, they were given ranks, and seed 3000000732 took nine restores to find out whom to blame.
So a node reports that it hangs on a detour. It is then the last spare to be chosen, and the first to be blamed among equals.

**Cost.** Both copies of a piece take room while they race. Orders and reports have one more field each; no stored format changes.

**Tests.** Those seeds, in `tools/sim/tests/promises/seeds.rs`. On real processes, `quiet/b1692_restore_waits_for_a_slow_holder.py` had no restore in 100 s before, and one after 23 s now.
B1693's wait was not reproduced there: a returning holder that reached one node seized the job, and the others found it, at the cost of three restores. It now joins through that node, and deposes nobody.
