# B1103: Going back gives up the intact commit for a damaged one (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** One file of an older snapshot had been purged from the archive. `--from` in a new allocation, and `--step-back` unattended, gave up the newest commit and then stopped with 65 for good.

**Cause.** The coordinator took every archived commit for whole. Only the command read any bytes, only for `--from`, and only on machines that held the newest pieces. A new allocation has none.

**Fix.** `coordinator/rehearsal.rs`. With the ranks stopped and the newest commit untouched, the coordinator has one copy of each piece read to its last byte: the future host's, another node's, or the archive's, in
that order. Only then does it record the step. `--from` stops with 65 if no copy passes. `--step-back` warns and tries the next older snapshot, and with none left the job ends on its newest.

**Not chosen.** Fetching the pieces to their hosts first would also cover a copy that goes bad between the check and the fetch, but needs room for two commits on every disk.

**Cost.** Going back reads the snapshot once more. A coordinator that dies during the check costs `--step-back` one more crash. On one machine the command still makes its own check first, which refuses before any node has started.

**Tests.** `tools/sim/tests/promises/going_back.rs`, and `a_crash_that_repeats_keeps_the_newest_commit_if_the_archive_has_lost_the_older`.
