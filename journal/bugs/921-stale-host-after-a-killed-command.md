# B921: By ssh, a host that has missed a `--retry` can end the resumed job with the old exit code (open)

**How it showed.** A job failed after a commit, and was retried while one host was down. That command was killed. The next restored the job, stopped it ten seconds later, and returned the old code. The commit stays.

**Cause,** from reading the code. The fix of [B897](897-host-that-missed-a-retry-ends-the-job.md) goes by the newest record that a host has left with the command, and hosts leave theirs only as they stop.

**Left open.** The command could disbelieve a host that reports a failure while ranks are starting, but that is also how it learns of a failure while its lines were broken. Nothing was built.
The case is `b921_stale_host_after_the_command_was_killed.py`.

**Found by** an independent tester who attacked the fix of B897.
