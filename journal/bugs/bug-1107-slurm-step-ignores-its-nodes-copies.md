# B1107, B1108: A Slurm step deletes, or ignores, the only good copies on its nodes (fixed)

**Found by** independent testing of what is called saved.

**How it showed.** With one file of the archive purged, `--retry` first deleted the nodes' intact copies and then stopped with 65 (B1107). After "it could not be archived; resume on the
same machines", the same nodes gave 65. If the archive had been unwritable, they restored an older snapshot without being asked to, and deleted the newest (B1108).

**Cause.** Each step has a directory of its own, and one with an archive never looked into an earlier step's. It removed them on the word of the archive's note.
And only the archive could say that it was behind.

**Fix.**
- A node links the pieces of earlier steps with the same archive into its store. The earlier directory loses nothing by that.
- If their last record has a commit that the archive lacks, the new ledger is founded on that commit. With `--from archive`, which the job script always passes, that is done only
  if the step had ended in good order and each piece has a holder among the new step's nodes. A job must not stop there for want of a machine.
- An earlier directory is removed only when its job is over, or when the archive has the files of its commit or a newer one. A step never removes the commit that it is resuming from.
- The coordinator writes the number of each commit into the journal among the job's files. Any resume from an archive that is behind that is refused without `--from archive`.

**On the way.** That number also refused an old copy of the archive that the user had put back, which two tests rightly allow. So it is removed once the archive has the note of a suspension.

**Options.** Taking the earlier step's name, key and ledger over, as a step without an archive does, needs the very same list of nodes and a quorum of their directories. Where a site
clears some of them, a job that could go on from the archive would stop. See also [B1384](bug-1384-old-nodes-lack-a-piece.md) and [B1385](bug-1385-old-nodes-resume-a-stale-commit.md).

**Left as it is.** If the node that founds the ledger has missed the last commit, the step is refused, with the commit intact. With `--from archive`, a step that was killed resumes from the archive, as that option says.

**Cost.** One small synced file in the journal for each commit of a job with an archive. After `--retry`, the failed step's pieces keep their room until the step ends.

**Tests.** `the_same_nodes_go_on_from_their_own_copies_if_the_archive_is_behind_or_damaged` and `a_commit_that_an_unwritable_archive_has_not_heard_of_is_not_given_up_unasked`.
