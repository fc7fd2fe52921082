# B3444: Commands answer for a job that `--fresh` has given up (fixed)

**Found by** independent testing of the operator's commands.

**How it showed.** In the working directory, `status --exit-code` gave the failed job's 7 after its successor had ended with 0.

**Cause.** Any archive with something to resume outranked a newer one.

**Fix.** One whose job has failed, or bears the mark of `--fresh`, does not. The mark alone was not enough, since `--fresh` leaves none on another command's job.

**Test.** `tests/known-issues/fixed/b3444_commands_answer_for_a_job_that_was_given_up.py`.
