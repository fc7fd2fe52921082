# B1385: Old nodes resume a stale commit while the archive is away (fixed)

**Found by** independent testing of the fix of [B1107](bug-1107-slurm-step-ignores-its-nodes-copies.md), which brought it. No release has it.

**How it showed.** A Slurm job went on at other nodes, and was suspended there. Its next step got the first nodes again, with the archive not mounted, and took the job's files back to their commit.

**Cause.** With no note, the commit on the nodes counted as the newest unless the journal's mark named a newer one. A noted suspension removes that mark, and it never told of a run that had only gone back.

**Fix.** `run/earlier_step.rs` holds the nodes' record against the journal's newest incarnation, which every run notes before it changes a file.

| The archive's note | The step |
|---|---|
| is newer, and names another commit, or an end | follows the archive |
| names the nodes' commit, which the archive lacks | resumes it, unless the journal has seen a later run |
| is older | likewise; but it follows the archive if the journal is as old, since both have then come from a backup |
| is missing, but the run's claim or a name for an unnoted commit is there | likewise, since that is a full disk |
| is missing, or is that of a step that was refused for this job's files | stops with 65, and names `--from N` if no later run has touched the files |
| is missing, and the journal is gone or disowned | starts a new job |

**Options.** Going on unasked in an empty archive is right after a purge. But a mount point looks the same, and the real archive would come back older than the job's files.

**Failed on the way.** The cure `--from N` took the note of a refused step for a takeover. That job now counts as discarded.

**Left as it is.** An old copy of the archive with a commit of its own is resumed from, as in 882756b8. Where no journal is shared, old nodes cannot see a later run, and `--from N` is taken at its word.

**Cost.** After a purge of the whole archive, somebody has to give `--from N` once.

**Tests.** In `slurm.rs`, `old_nodes_do_not_resume_their_commit_*` and `old_nodes_go_on_without_their_archive_only_when_told_to`.
