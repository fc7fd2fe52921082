# B1430: A snapshot is given up because a rank has just removed a directory (fixed)

**Found by** the project's test `files_on_a_lost_disk_come_back_as_of_the_cut_though_they_were_saved_while_changing`, which failed once on a busy machine.

**How it showed.** The saving of an own disk failed with "a directory was moved while it was being saved".

**Cause.** The agent reads directories as they were at the cut. One that it cannot find must have a note of its deletion, or it would pass for empty. A rank writes that note after its `rmdir`,
and may be held up in between for longer than the agent's three searches take. Holding a rank there gives this error. A rank that keeps moving the directory can do so too, and which of the two the test had met is not known.

**Fix.** The agent searches until it finds the directory or the note. After 20 s in all it gives the snapshot up, as before.

**Cost.** If the note never comes, as when a child is killed in that instant, the snapshot is given up 20 s later.

**Test.** `a_snapshot_waits_for_a_rank_that_has_just_removed_a_directory`.
