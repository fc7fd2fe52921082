# B3662: A file from `O_TMPFILE` that a child had just named came back without its name (fixed)

**Found by** independent testing of a change that was never released.

**How it showed.** A rank with over 100 open files had a child give a name to such a file, and went on writing. After a restore the job ended with 0, and the file had only its first line.

**Cause.** To spare its peers a wait, the rank no longer searched for names just before its pause. The seal gives up a snapshot that has missed a name, but it does not look at a file that seems never to have had one.

**Fix.** That change was taken out. By reading, the release has the same hole between its last search and the pause, so the seal now looks at such a file too, if it has a link at the cut.

**Test.** `a_draft_that_gets_its_name_after_the_search_costs_one_snapshot`.
