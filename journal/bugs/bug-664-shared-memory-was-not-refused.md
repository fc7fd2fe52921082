# B664: Ranks that share memory through a file were not refused

**How it showed.** `what_could_not_be_restored_is_refused_by_name` ran out of time: 499 snapshots in a row were given up, and the job ran on unprotected. A small copy of the case failed 24 times of 24.

**Cause.** The attempt at [B96](bug-096-first-write-on-a-file-server.md) stopped the claiming of ranges before the check at the seal, which finds shared memory by just such claims.

**Fix.** That attempt was taken out.

**Test.** That test.

**Cost.** B96 is as it was.

**Found by** the test suite.
