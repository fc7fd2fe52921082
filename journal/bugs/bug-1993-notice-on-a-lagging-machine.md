# B1993: SIGUSR1 on a machine that has missed a snapshot suspends without saving (open)

**Found by** independent testing of the coordinator.

**How it showed.** A spare was cut off while a snapshot committed, got SIGUSR1, and came back. All machines returned 75 with no new snapshot, so seconds of work were lost.

**Cause.** `handle_notice` takes the last snapshot from the node's own record, which is stale.

**No fix has been tried.** It could ask the ledger, as `cutline suspend` does.

**Test.** `tests/known-issues/open/b1993_sigusr1_on_a_lagging_machine_saves_nothing.py`.
