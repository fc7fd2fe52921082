# Jobs that are never saved

**The problem.** A healthy job could abort every snapshot for weeks, and a requeued one could spend each allocation on the same work. The coordinator acted only on
two causes that ranks name before the cut ([B3326](bugs/bug-3326-failures-after-the-cut-never-stop.md), [B3108](bugs/bug-3108-node-that-cannot-write-the-archive.md)).

**The choice.** It watches the outcome (`coordinator/failures.rs`). Each failure has a class, which is given where the error is known: a delay, the machine's, a consequence of a peer's, or any other.
A delay ends a row of failures. If one node has failed them all, its ranks move, once for each commit. After ten times `--rank-timeout` the job stops with 2. The second
suspension in a row that saves nothing returns 2 as well. The net cures no cause, and each still needs its own fix.

| Tried or considered | What came of it |
|---|---|
| Telling full disks by the message | A first patch did. "No room" is also said of memory, and a path may contain any word. |
| Moving ranks after one timeout, whatever the class | A move loses the unsaved work, and a cause in the program moves along. Unknown causes wait five timeouts. |
| Moving the first node that reports an error of the archive | If the archive fails for all, the restore fails too. A move needs a note that the coordinator has got through. |
| A clock that starts anew at each restore | The stop would come after fifteen timeouts. The time between failures is added up instead. It is not in the ledger, so a new coordinator begins again. |

**Resigning** (`coordinator/resignation.rs`, [B3107](bugs/bug-3107-coordinator-without-its-archive.md)). A coordinator resigns if it has been given up for a hang, lacks `--archive`, or has failed to write notes for one timeout.

| Tried or considered | What came of it |
|---|---|
| Falling silent, as the first patch did | The simulator showed a rollback: a successor takes its predecessor for dead. An archive that failed for all thus cost work. The orders now announce the resignation. |
| Every coordinator with errors resigns | The office would go round for as long as the archive is down. Only one that has written a note before does. |

**Cost.** A job whose snapshots fail for ten minutes now stops, where it might have ended unprotected. A resignation pauses writes to shared files for an election, about 5 s.
