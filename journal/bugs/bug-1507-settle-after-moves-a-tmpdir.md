# B1507: With `--settle-after`, a saved job leaves a `$TMPDIR` that is still there (fixed, never released)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md).

**How it showed.** A suspended job was resumed with another `$TMPDIR` while the first still existed. It wrote in the new one, read the stale copy through a symbolic link, and ended with 0.

**Cause.** A job without a commit always moves, and a floor of 0 in the journal was taken to show that. `--settle-after` holds the floor at 0 through many commits.

**Fix.** The first commit leaves a note in the journal of shared files.

**Not taken.** The notes of saved blocks would need no new file. But a snapshot that never commits leaves them too, and new ranks would then use a directory that does not travel.

**Cost.** One sync in the life of a job.

**Left as it is.** The note follows the commit, as the floor does. If all nodes are killed between the first commit and its note, the job moves.

**Test.** `a_saved_job_stays_in_its_directory_though_nothing_has_settled`.
