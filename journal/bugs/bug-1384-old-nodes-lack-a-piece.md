# B1384: A step on its old nodes stops, though it may go on from the archive (fixed)

**Found by** independent testing of the fix of [B1107](bug-1107-slurm-step-ignores-its-nodes-copies.md), which brought it. No release has it.
The report was lost but for the words "a needless stop". A reading of that fix found two, and it may have been neither.
One came after the archive and the files were put back from a backup; the rule of [B1385](bug-1385-old-nodes-resume-a-stale-commit.md) mends it. This page has the other.

**How it showed.** A suspension missed the archive, and a piece then went from the nodes, as when a site clears `$TMPDIR`. The next step there had `--from archive`, and waited for that piece until it stopped with 65.

**Cause.** The founding node judged by the holders' names that the commit was whole. It cannot see their disks.

**Fix.** The coordinator decides. If a piece is lacking once all nodes have listed theirs, or once `--wait` is over, it rehearses the archive's commit and goes back to it, with a warning.
That happens only with `--from archive`, and only before the step's ranks have run.

**Left as it is.** If the archive has no commit at all, the step still stops.

**Cost.** None that we know of.

**Test.** `old_nodes_that_have_lost_a_piece_go_on_from_the_archive_if_that_is_allowed`.
