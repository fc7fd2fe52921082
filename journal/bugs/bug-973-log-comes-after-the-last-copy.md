# B973: After a power cut, a colleague's lines can be taken out of a log with no copy

**How it showed.** In seed 94037 five lines of a colleague's were neither in the log nor in a copy, and the job ended with 0.

**Cause.** The power cut had taken the notes that show the file to be a log. A rollback makes at most 64 copies of files that are no logs, and had used them up.

**Fix.** With [receipts](../receipts.md), the copies have no limit. The test is `others_bytes_are_kept_however_long_they_are_and_in_however_many_files`.

**Found by** an independent tester, with the extended check of the promises.
