# B897: A host that has missed a `--retry` ends the resumed job with the old exit code

**How it showed.** By ssh, a job failed with 3 after a commit. `--retry` resumed it while one host was down, and it was suspended. At the next resume that host was back, and the command stopped the running job and returned 3.

**Cause.** The host answered from its own stale record that the job had finished, and the command believes any host that says so.

**Fix.** The command tells the hosts of the newest record that it remembers, if that has no exit code. A host whose own is older starts its node, which asks the ledger.

**Test.** `a_host_that_has_missed_a_retry_does_not_end_the_job_with_the_old_code`, in `tests/tests/cluster/identity.rs`.

**Cost.** The first message to a host has one more field.

**Found by** an independent tester.
