# B3108: A node that cannot write the archive is never replaced (fixed)

**Found by** independent testing of the record of requests.

**How it showed.** With `--store archive` and one read-only mount, every snapshot aborted beside idle spares.

**Cause.** Nothing counted failed snapshots against a node.

**Fix.** Its ranks move after one `--rank-timeout`; see [the net](../jobs-that-are-never-saved.md).

**Test.** `a_node_that_fails_every_snapshot_is_replaced_and_sooner_if_the_fault_is_its_own`.
