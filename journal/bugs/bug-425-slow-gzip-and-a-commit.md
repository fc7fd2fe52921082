# B425: A slow `gzip` that outlasted a commit stopped the run

**How it showed.** In [the check of an ordinary week](../outside-check-ordinary-week.md), a `gzip` that had begun before a loss deleted the file's name after the next commit. The run stopped with 65 where it should have gone on.

**The cause.** The job's new file was kept under watch only until that commit.

**The fix.** It came with that of B1 to B3: the journal keeps each file that is made again for an hour and three snapshots. The scenario of that check was not kept, so it has not been run again.

**The test.** `the_script_may_outlast_commits_and_further_losses` in `late_archiver.rs`.

**Cost.** That of B1.

**Found by** the outside check of an ordinary week.
