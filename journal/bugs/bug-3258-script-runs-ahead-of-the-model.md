# B3258: A script that follows the log destroys unfinished files (fixed)

**Found by** independent testing of batch jobs.

**How it showed.** The model printed `closed FILE`, and a script of `--beside` packed that file. After a loss it found the lost work's lines, and packed files that were half made. The job returned 0.

**Cause.** The printed file is never rolled back, and was replayed as an outsider's input, by the count of looks.

**Fix.** The job reads a view of the file; see [the-jobs-own-log.md](../the-jobs-own-log.md).

**Cost.** A job that reads its own output stores it a second time, in the reader's piece.

**Test.** `scripts_that_follow_the_log_meet_each_line_once_and_only_when_the_surviving_work_has_printed_it`, in `process/own_output.rs`.
