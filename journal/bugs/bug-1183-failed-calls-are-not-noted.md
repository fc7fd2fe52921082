# B1183: Calls that failed are not noted, and a missing log of reads counts as empty (partly fixed)

**Who found it.** Independent testing of the design of the file code.

**How it showed.** A look had failed because a name on its way was a file, or a rename because its target's directory was missing. A script then made the directory, and in redone work the call succeeded early.
And when a rank's log of reads was deleted, redone work read the next input. All three ended with 0.

**Cause.** Only success and `ENOENT` were noted of a look, and only the source of a rename. Nothing said which logs exist.

**Fix.** `ENOTDIR` is noted like an absence, and given again. A creation, link or rename whose directory is missing is numbered under that directory, and fails as often again if somebody else has made it since.
Each log has an empty directory beside it, which a purge leaves, and a rollback stops if the log is gone. Removing that directory lets it go on.

**What failed on the way.** At first every `ENOTDIR` counted. But `cp` and `install` open their target as a directory, and get that error for a file that is there. After a power cut the file
then passed for one that had come, and a job that was alone stopped. The program of random calls showed that in 3 seeds of 9.

**Not taken.** Counting each creation as a look at its directory would note far more, for the calls that succeed.

**Cost, counted and not timed.** One more `stat` for each creation, and one `mkdir` for each rank that reads in an epoch.

**Refusals.** A look or an open that has failed with `EACCES` or `ELOOP` is noted with the directory or the file that was in the way. It fails as often again, unless the job has a record of that one or of a name on the way.
Asking for records of every directory on the way excused everything, since the working directory always has one. The case is `fixed/b1183_refused_look_succeeds_early.py`.

**What that left.** A refused creation, rename or removal. A log that is deleted after its rollback, and a damaged entry, which looks like one that a power cut has torn.

**Tests.** `a_look_below_a_file_and_a_creation_in_a_missing_directory_fail_again` and `a_log_of_reads_that_has_been_deleted_stops_the_run_until_the_user_vouches_for_the_inputs`.

**Refused changes** are in `input_replay/refusals.rs`. A `rmdir`, or a rename over a directory, is counted as a listing, and is refused again if that had names which a script has since removed.
Only a directory that is not empty takes a note. A creation, rename or removal that has failed with `EACCES` notes the mode that was in its way, and redone work stops if somebody else has changed that. The message has the mode to give back.
The case is `fixed/b1183_refused_removal_succeeds_early.py`, and the tests are in `redone_answers`.

**What is left.** A refusal for another reason, such as a sticky or read-only directory. After a power cut, one in a directory in which the job has changed names, since that passes for the job's own `chmod`.
A power cut can also take the note of a directory that was not empty. Syncing those broke the promise of under one sync a step.

**`EPERM` and `EROFS`** are now treated like `EACCES`. The note has what else can protect a writable directory or file: its owner, its sticky bit, and whether it is immutable or append-only. Redone work stops if it may write there and any of those differs.
Only a read-only mount has a test. One with a sticky directory ended in the rollback, which could not put back another user's file that the job had failed to remove.

**After a power cut** the job's own `chmod` is told by its durable record of a write, which a change of names does not make (`nor_does_a_refused_creation_after_a_power_cut`). Notes that the power cut has taken are still missed.

**A failed removal of another user's file** made every rollback fail, in a job that was alone. No pin can be made of such a file, so its bytes are saved, and the rollback opened it for writing to put those back.
It now leaves a file that it may not write, if the job has no record of a write or the bytes are the same (`a_failed_removal_of_another_users_file_does_not_fail_the_rollback`).

**What stays** is a note that a power cut has taken: see [the argument on power cuts](../lost-notes-of-reads.md#what-a-power-cut-can-hide).

**Since then,** a refusal and a failed removal of a directory are synced before the call returns (`fixed/b1183_power_cut_takes_the_note_of_a_failed_rmdir.py`). The agent does it within 50 ms instead if
the directory holds a name that the process has made, or during a snapshot (`open/b1183_power_cut_during_a_snapshot_takes_a_note.py`). See [what is unknown](../files-at-rest.md#what-is-unknown).
