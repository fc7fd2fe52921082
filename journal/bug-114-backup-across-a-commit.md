# B114: A disk from a backup that was made across a commit keeps a stale file (open)

**How it showed.** In the experiment for [B103](bug-103-old-disk-keeps-stale-files.md), with commits every few milliseconds, 84 copies of 600
kept a restart file. Most did so without a warning.

**The cause.** A new file is known first to the undo records. The next snapshot puts it on the list of originals, and its commit removes the
records. A backup that reads the list before that snapshot and the records after its commit has the file, and no mention of it.

**Not fixed.** Keeping the records for longer only asks for a slower backup. What is left to try: tell a journal that has been copied by its
identity, and then set aside whatever the directory did not hold when the job first used it. That would also move the user's own later files.

**Why nothing in the journal can mend it.** A backup may also copy the whole journal first, and a file that the job makes afterwards last. That disk is
the same, byte for byte, as one on which the user has made the file. Only a mark on the file itself could tell them apart, and backups need not keep
extended attributes. Removing the file would be a guess.

**The test.** `a_backup_that_was_made_across_a_commit_is_cleared_of_old_results_at_the_end`, which is expected to fail.
