# B43: `suspend` and `snapshot` on a lagging machine returned 0 with no snapshot

**How it showed.** Typed on a machine that had been frozen through three commits, both commands returned one of those. `suspend` stopped the job
there, and the work since was lost.

**Cause.** The request was for "a commit newer than the last snapshot that this node knows of".

**Fix.** The command first has the node read the ledger. A snapshot's number is written there before it begins, so any higher one begins after the
request. `drain` does the same.

**Test.** `a_snapshot_that_is_asked_for_on_a_machine_that_lags_begins_after_the_request`, in `tests/tests/cluster/identity.rs`.

**Cost.** One read of the ledger for each such command.

**Signals.** A signal is still answered from what its node knows, since a batch system sends it to all of them at once. One that reaches only a
lagging machine can suspend the job at its newest commit, without a new one. Nothing is reported saved that is not, and the resume redoes at most what a loss would.

**Found by** the check of the promises, at 493d1ef.
