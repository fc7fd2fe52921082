# Restoring a thousand local nodes

The figures are of the work that was kept in e3d2a988, and have not been measured again since it was ported.

**The problem.** A loss took 12 to 19 s until all ran again. The bar is 6 s, and the aim 3.

    setarch -R scripts/scaling/local.py target/release/cutline 1000:1000:ring:1024

These are seconds on a quiet machine of 32 cores. The stages come from the nodes' logs under `CUTLINE_LOG=debug`. There was one run before and two after, on two such machines, and not in alternation.

| Host lost; coordinator lost | Before | After | After, without the debug log |
|---|---|---|---|
| Until all run | 16.5; 19.8 | 3.8; 4.1 | 3.9; 3.9 |
| Stopping and fetching | 0.6; 1.0 | 0.5; 0.6 | |
| Rewinding | 1.5; 3.4 | 0.5; 0.5 | |
| Loading | 14.0; 15.1 | 2.6; 2.8 | |
| An idle node's share of a core | 1.3% | 0.35% | 0.39% |

**What was changed.** The shares are of a profile of one restore of 280 nodes, on a busy machine.

| Change | Its share before |
|---|---|
| All local nodes, in all their restores, use one shared copy of the libraries. Each had filled 11 MB of its own. | 8% in writing it |
| The restorer populates only runs of 32 pages or more. Each such call takes the lock of the memory group's list of pages, and there were 300 for each rank. | 9% |
| With over eight nodes to a core the scrub rests longer: 100 s at this size, and not 5. | About 14% |
| No node lists the others' marks in the journal any more ([listings](listings-in-the-journal.md)). Each did so seven times. | 4 to 14%, and growing with the group |

The first three together halved that restore's processor time, from 28 to 14 s, and the share spent in the kernel's spin locks fell from 18 to 5%. **No change was timed by itself at 1,000 nodes.**

A frozen node may hold a lock on the shared copy, which now concerns other nodes too. So a restorer needs none for pages that are there, and otherwise gives up after a second and makes private pages.

**Wrong guesses.**
- That the protocol was the cause, since every node was sent the whole record. Its stages took a second.
- That the election made the coordinator's loss slower. That took 0.4 s more. The script kills it just after a commit, probably while all nodes were still listing the journal.
- That the 10 s from a restore to the next printed line were spent on links. The ranks were redoing steps, whose lines are not printed twice.
- Sorting the listings by name, and not by whole path, was written and taken back. It is better not to list.

**Left.** Loading still takes 80 ms of a core for each rank. Its libraries are read, checked and piped although the shared copy has them.
