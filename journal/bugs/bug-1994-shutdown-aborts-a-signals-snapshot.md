# B1994: The move from a machine with SIGTERM aborted a signal's snapshot (fixed)

**Found by** independent testing of the coordinator.

**How it showed.** A host got SIGTERM, and a signal was forwarded 4.7 s later. The move aborted that signal's snapshot, and the job stopped with 65.

**Cause.** The move took any commit since the SIGTERM for enough.

**Fix.** It asks `has_commit_for`, as a drain does, which also waits for a signal's snapshot.

**Cost.** The machine stays for that snapshot, within the same 60 s.

**Test.** `tests/known-issues/fixed/b1994_shutdown_does_not_wait_for_a_signals_snapshot.py`.
