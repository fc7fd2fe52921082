# B3360: job.sbatch silently resumes from an older commit (fixed)

**Found by** independent testing of the promises that no record had judged.

**How it showed.** With the archive behind, a job that was requeued onto other nodes went from snapshot 8 back to 1, and said only that it was restoring.

**Cause.** The script gives `--from archive`, which accepted the loss without a word. After a kill it also passed over nodes that still held the newest commit.

**Fix.** The coordinator that founds a ledger on an older commit names the one that is given up. A step whose nodes include a holder of every piece tries those first, and
[falls back](bug-1384-old-nodes-lack-a-piece.md) on the archive only if a piece is missing. If the archive has no commit at all, a killed step still starts anew, with the warning.

**Test.** `a_new_allocation_names_the_commit_that_it_gives_up`, and `a_killed_step_goes_on_from_its_newest_commit_whichever_nodes_have_lost_their_disks`.
