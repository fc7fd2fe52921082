# B682: The user's change to a finished file was lost if the directory had been copied

**How it showed.** A job on own disks was suspended. The user mended one of its finished files, and moved the directory to a new disk under the same path. The resume put
the snapshot's version in its place, without a word.

**Cause.** The fix of [B114](bug-114-backup-across-a-commit.md). A copy may be a backup whose files are newer than its journal, so all the job's files are taken from the snapshot.

**Fix.** They still are, since the user's change cannot be told from a late one of the job's. But a file that is newer than the job's last sign of life is first moved into the
node's `set-aside`, and a warning names it.

**Test.** `what_the_user_has_written_over_a_finished_file_is_kept_when_the_disk_is_a_copy`, in `crates/node/files/tests/disks`.

**A second fix.** Those signs come every ten seconds, so a change within eleven seconds of the last counted as the job's, and so did any in a copy that had not kept the files' times.
Now a file that was closed at the last snapshot is also set aside if the lists of outputs do not have it with that size and time, or with that size if the times are lost.
The tests are `so_is_what_the_user_has_written_there_as_soon_as_the_job_had_stopped` and the one after it. The cost is that a file which the job itself has changed again since that snapshot is set aside too.

**A third fix** replaced both: a file is kept unless it has the digest that was saved. See [what-a-moved-rank-may-use.md](../what-a-moved-rank-may-use.md). A finished file that was removed or compressed comes back, as on a spare.

**Found by:** not recorded.
