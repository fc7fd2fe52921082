# B3190: On one machine, a script reads the lost work's output (fixed)

**Found by** independent testing of the job's files.

**How it showed.** A script waited for "spin-up done" in `run.log`, found the lost work's line, and copied a third of a file.

**Cause.** That of [B3258](bug-3258-script-runs-ahead-of-the-model.md).

**Fix.** The job reads a view of the file; see [the-jobs-own-log.md](../the-jobs-own-log.md).

**Cost.** As for B3258.

**Test.** `scripts_that_follow_the_log_meet_each_line_once_and_only_when_the_surviving_work_has_printed_it`, in `process/own_output.rs`.
