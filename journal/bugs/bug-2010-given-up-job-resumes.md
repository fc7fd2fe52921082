# B2010: A job that `--fresh` has given up resumes among the new run's files (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** A run was suspended, and the same command ran to its end with `--fresh` and another `--dir`. The first command then resumed, appended to the finished log, and returned 0. Either both were on a cluster, or an earlier release had begun the first.

**Cause.** Between clusters `--fresh` [left no mark](bug-1580-discarded-job-comes-back.md). And the command handed a job over to its build before it looked for one.

**Fix.** Between clusters `--fresh` renames the signature to `served.HASH`, which stops nothing, since its machine may only be joining that job. A job of that command that begins renames it to `replaced-by-fresh`.
A new command's first rollback stops at that mark with 65. The command itself does not, so a machine that has missed the `--fresh` still joins the new job. A twin that runs on is restored as before, and signs again at its next commit or restore.

Before a handover, the command looks for either mark. With no archive, 4b149fb3 has no journal among the files, so its job gets `.cutline-JOB.given-up.mark`.

**What failed on the way.** The mark alone stopped nothing: a node hears of the last commit as it starts, and signed before the rollback had looked. A marked journal is now signed only by a node that has seen it signed.

**Cost.** A cluster's signature has no `--env`. So if members of an ensemble differ only in that and share a directory, one's `--fresh` marks the others, and one that has not committed since needs its mark removed before it resumes.
A machine that holds another build's marked job stops with 65, and needs `--fresh` to join the new one. `verify` does not look for the marks.

**Tests.** `tests/known-issues/fixed/b2010_job_given_up_by_fresh_resumes.py`, the unit tests in `unfinished.rs`, and `a_job_of_the_release_that_fresh_has_given_up_elsewhere_is_not_resumed` in `tests/tests/lifecycle/upgrades.rs`. A job of 882756b8 was tried by hand.
