# B3250: A job that finishes with 0 returns 65 after a node has rebooted (fixed)

**Found by** independent testing of a climate lab's batch jobs.

**How it showed.** The archive was a snapshot behind. The node with an empty disk read the new step's empty ledger first and left with 65, which outweighed the others' 0. Its advice ran the finished model again.

**Cause.** Each node judged by its own disk whether the newest commit was in reach. And every 65 counted as the job's.

**Fix.** Each node reads the holders from the archive's note or the journal's mark, so all come to the same record, and any can found the ledger. If the pieces are gone after all, the coordinator says so
once every node has listed its own. A node that is refused before it has found the job no longer gives the job's code.

**Test.** `a_killed_step_goes_on_from_its_newest_commit_whichever_nodes_have_lost_their_disks`.
