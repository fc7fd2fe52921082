# B973: After a power cut, a colleague's lines can be taken out of a log with no copy (open)

**How it showed.** In seed 94037 five lines of a colleague's were neither in the log nor in a copy, and the job ended with 0.

**Cause.** The power cut had taken the notes that show the file to be a log. A rollback makes at most 64 copies of files that are no logs, and had used them up.

**Left open.** The tail of a file that lacks its notes could be left out of that count. That was not built. The case is `b973_log_comes_after_the_last_copy.py`.

**Found by** an independent tester, with the extended check of the promises.
