# B1393: After making a missing output directory, the advice of `--retry` leads to doubled records (fixed, never released)

**Who found it.** Independent testing of the fixes of [B989](bug-989-from-finds-later-files.md) and [B1183](bug-1183-failed-calls-are-not-noted.md).

**How it showed.** The model fails for lack of `out/`, and the user makes it. `--retry` stopped and advised `--exclude out`. After one more loss the output had doubled records, with exit code 0.

**Cause.** `--exclude` was the only way to accept a cure, and it also takes the path out of the rollback.

**Fix.** The failed creations of work that is given up are not replayed, as in the release. For any other path, the message offers `--exclude` only if the job never writes there.
Otherwise it names the directory of the kept logs: without that, the job sees every input as it is, and stays protected.

**Cost.** No more work is done.

**Left as it is.** That cure accepts all changes and not one. A directory that a script has made in answer to given-up work is seen early by a creation.

**Test.** `a_cure_at_a_path_that_the_job_writes_is_accepted_without_excluding_it`.
