# B901: A rollback can keep the lost work's bytes in a written file that another program has emptied

**How it showed.** The job had written to a file, not by appending, and had it open at the snapshot. Another program emptied it, the job wrote at its new end, and a rank was killed.
The run ended with 0, and the file began with zeros. A warning named bytes that the rollback had taken out.

**Cause.** As in [B860](bug-860-second-writer-of-an-emptied-file.md), what was no longer there was saved as zeros.

**Fixed in part.** On a local disk, nothing beyond the end of any file is saved. If the file is shorter at the loss than it was at the cut, the rollback stops with 65.
The test is `so_does_one_that_the_job_had_written_before_the_snapshot`, in `security`.

**Cost.** One `stat` for each part of a file that is saved. The stop also meets a job that would in time have written over all the zeros.

**The rest.** If the lost work had brought the file back to its old size, the rollback took those bytes for the snapshot's, and on a file server the zeros remained. Now a [receipt](../receipts.md) for a write
that no saved bytes cover stops it. The test is `an_open_file_that_somebody_has_emptied_or_rewritten_stops_the_rollback`.

**Found by** a developer, while fixing B860.
