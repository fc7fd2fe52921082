# B710: A run was lost for a log that it had never written to

**How it showed.** A job had an old log or a lock file open for writing, and had written nothing to it. After a snapshot `logrotate` emptied it, or another
program wrote its process id into it. The next restore stopped with 65 and offered only `--fresh`. Where the file was not open for appending, what others had added was taken out of it.

**Cause.** The fix of [B65](bug-065-rollback-through-links.md) pins such a file for the sake of its name. The record that goes with a pin made the rollback answer for its bytes too.

**Fix.** A process's note says that it has not changed the file, until it does. If all notes say so, and none can have been lost, the rollback takes the file's size and time as it finds them
(`accept_unwritten`). The name is protected as before.

**Test.** `a_log_that_the_job_has_not_written_to_yet_may_be_emptied_from_outside` in `security.rs`.

**Cost.** One more flag in a note.

**After a power cut** no note proves that. So the process also makes a record that says so, and one more comes before any change of the file. The disk keeps those in order with the file's size, and an overwrite has its
old bytes synced first. That costs one link for each such file and snapshot. The case is `b710_unwritten_log_is_emptied_before_a_power_cut.py`.

On another disk than the journal's, or one that keeps no order, the second record is synced before the change. That costs one more sync at the first write to an older file in an interval.
The case is `b710_unwritten_log_on_another_disk_is_emptied.py`.

**Found by** a tester who attacked the fixes to the ranks.
