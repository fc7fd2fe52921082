# B3420: A script's SIGUSR1 to a rank was left out of the snapshot (fixed)

Independent testing of scripts beside a model, by a model, found this. After `pkill -USR1` and a loss, the restart file that it had asked for was missing, and the job returned 0.

**Cause.** A pending SIGUSR1 or SIGTERM from a stranger may be a batch system's notice, and is not saved. A sender that had exited was known only on its own tree's page.

**Fix.** It now notes itself on the receiver's page too.

**Test.** `tests/known-issues/fixed/b3420_scripts_pending_signal_is_left_out_of_the_snapshot.py`.
