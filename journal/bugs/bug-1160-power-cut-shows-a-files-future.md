# B1160: After a power cut, a file that the job has read and then written shows its future (fixed)

**Who found it.** Independent testing of a job that is alone with its files.

**How it showed.** Each step reads a history, asks its size and appends a record. After a power cut the redone `stat` gave a later size, and the run ended with 0 and wrong records.
With more than 256 KiB, every resume stopped with 65.

**Cause.** Redone work is not held to what it had read of its own files. Which files those are was known from the notes, which a power cut can take while the log of reads outlasts it.
The rollback then went by that log, and counted as an input any file that had been read before the job changed it. So its later states were replayed too.

**Fix.** A record, `FILE.write`, comes before a process's first change in an epoch to a file that it has not made itself. It lies in the same journal as the log, so no later entry can outlast it.
The first version also voided the reads from before that change: see [B1363](bug-1363-marked-input-is-read-in-a-later-version.md).

| Option | Why not |
|---|---|
| Go by the file's undo record | A rename or a link makes one too, and such a file is still an input. |
| Go by saved bytes | An append saves none. |
| Go by a later entry that calls the file the job's own | A rename gives one too, and the power cut may have taken it. |
| Go by `placed` | Only the first for each name is kept, and a rename makes one. |

**Cost, counted and not timed.** One `fstat` and one symbolic link for each older file that a process changes in an epoch. That needs no sync on ext4 and XFS, and one on other local disks.
A file server has the notes before the change, and gets no such record.

**Test.** `a_file_that_the_job_has_read_and_then_written_is_its_own_after_a_power_cut`.
