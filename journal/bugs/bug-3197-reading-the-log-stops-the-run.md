# B3197: A script that reads the log stops the run (fixed)

**Found by** independent testing of the job's files.

**How it showed.** `tail -n 1 run.log` in a script of `--beside` stopped the job with 65 after a loss.

**Cause.** That of [B3257](bug-3257-own-log-stops-the-job.md).

**Fix.** The job reads a view of the file; see [the-jobs-own-log.md](../the-jobs-own-log.md).

**Cost.** As for B3258.

**Test.** `scripts_that_follow_the_log_meet_each_line_once_and_only_when_the_surviving_work_has_printed_it`, in `process/own_output.rs`.
