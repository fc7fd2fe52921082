# B1993: A suspension accepts a snapshot that was cut before it was asked for (fixed)

**Found by** independent testing of the coordinator. The form with SIGTERM was found by reading, and then shown in the simulator.

**How it showed.** A spare was cut off while a snapshot committed, got SIGUSR1, and came back. All machines returned 75 with no new snapshot, so seconds of work were lost.
Likewise, when SIGTERM reached most machines some seconds after the first, the job stopped on the commit that had been made for the first.

**Cause.** Each request names the last snapshot that its own node knew of, and any one request with a newer commit ended the run.

**Fix.** The coordinator notes its own last snapshot at the moment when the job is first to stop (`note_suspension`), and needs a commit after that one.
A snapshot that is still being prepared counts, since no rank has cut. If none can be had, the existing warning names the snapshot that a resume goes back to.

**Options.** The node could ask the ledger, as `cutline suspend` does. But a node that is cut off cannot, and that would do nothing for SIGTERM.
With no exception at all, a batch system's SIGTERM would often cost two snapshots: the first machine's notice opens one, and it is cut before the majority has reported.
SIGKILL follows in 30 s, so a snapshot that is still open and under a second old counts for SIGTERM.

**Cost.** A coordinator that takes over in the middle of a suspension takes another snapshot. If the ranks are gone by then, it warns, although the commit may be new enough.

**Tests.** The last three in the simulator's `requests.rs`, of which two failed before, and `tests/known-issues/fixed/b1993_sigusr1_on_a_lagging_machine_saves_nothing.py`.
