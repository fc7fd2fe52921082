# B921: By ssh, a host that has missed a `--retry` can end the resumed job with the old exit code (fixed)

**How it showed.** A job failed after a commit, and was retried while one host was down. That command was killed. The next restored the job, stopped it ten seconds later, and returned the old code. The commit stays.

**Cause,** from reading the code. The fix of [B897](bug-897-host-that-missed-a-retry-ends-the-job.md) goes by the newest record that a host has left with the command, and hosts leave theirs only as they stop.

**Fix.** When its first rank starts, the command takes the exit code out of the record that it keeps. That costs one write. A command that is killed between the ledger's retry and that start still needs `--retry` again.

**Options.** The command could disbelieve a host that reports a failure while ranks are starting, but that is also how it learns of a failure while its lines were broken.

**Test.** `tests/known-issues/fixed/b921_stale_host_after_the_command_was_killed.py`.

**Found by** an independent tester who attacked the fix of B897.
