# B3179: `plan --dir` runs another user's script (fixed)

**Found by** independent testing of the operator's tools. A colleague exchanged the trial's folder, and put in a `local-ssh`.

**Cause.** That script, the copy of the program and the launcher's logs lay in `--dir`.

**Fix.** They lie in the folder that nobody can exchange. Only the snapshots, which the command guards, and the output of the built-in loads stay in `--dir`, whose owner is checked before each job.

**Test.** `a_trial_keeps_nothing_that_is_run_where_others_can_exchange_it` in `tests/tests/launch/security.rs`.
