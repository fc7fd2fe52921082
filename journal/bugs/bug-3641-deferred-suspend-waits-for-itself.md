# B3641: A deferred `cutline suspend` waits for itself (fixed)

**Found by** reading the fix of [B3372](bug-3372-suspension-repeats-a-long-command.md).

**How it showed.** `cutline after-commit -- cutline suspend` never ended, and nor did the job.

**Cause.** A suspension waits for the running command, and that command waited for the suspension.

**Fix.** `suspend` and `drain` return once the node has their request, if they descend from a deferred command of that very job.

**Test.** `a_command_may_suspend_its_own_job` in `tests/tests/process/after_commit.rs`.
