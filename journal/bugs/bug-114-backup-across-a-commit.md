# B114: A disk from a backup that was made across a commit keeps a stale file

**How it showed.** In the experiment for [B103](bug-103-old-disk-keeps-stale-files.md), with commits every few milliseconds, 84 copies of 600
kept a restart file. Most did so without a warning.

**The cause.** A new file is known first to the undo records. The next snapshot puts it on the list of originals, and its commit removes the
records. A backup that reads the list before that snapshot and the records after its commit has the file, and no mention of it.

**A worse form.** If the backup has read the journal before a change and the file after it, and no commit has come since, the disk passed for one that
holds the snapshot. The restore then undid too little, and what the job had appended was doubled.

**The fix.** Each journal on an own disk has a log of the latest names that the job has made, at one path, which a rank writes before the file exists
(`undo/new_names.rs`). A link beside it holds the log's identity, so a copy is known for one. A copy never holds a snapshot: its block's files come from the piece, and its
inputs are compared as a spare's are. After its rollback, what the log names and nothing else accounts for is moved into the node's `set-aside`, with a warning.

**The tests,** in `crates/node/files/tests/disks`: `a_backup_that_was_made_across_a_commit_is_cleared_of_old_results_at_the_end`, which now copies the disk as a backup does,
and `a_backup_whose_files_are_newer_than_its_journal_gets_them_from_the_snapshot`.

**The cost.** One more small write for each name that the job makes on an own disk, and up to 2 MiB. A suspended job whose own directory has been copied gets its files from the snapshot, as on a spare.

**Two limits.** A backup may copy the whole journal first, and then find a newer file. That disk is the same, byte for byte, as one on which the user has made the file. It stays, and stops
the run if the ranks use it (`old_disks`). A copy that is written over the old files, so that the log keeps its inode, is not known for one. See [what-a-moved-rank-may-use.md](../what-a-moved-rank-may-use.md).

**Found by** a developer, in the experiment for B103.
