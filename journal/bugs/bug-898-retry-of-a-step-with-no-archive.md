# B898: `--retry` does not find the commit of a Slurm step with no archive

**How it showed.** A step on two nodes failed after a commit. `--retry` on the same nodes stopped with 65, saying that no machine had the snapshots.

**Cause.** A step takes over the directories of an unfinished one, and took any job that had an exit code for finished.

**Fix.** It also takes over those of a job that has failed after a commit.

**Test.** `a_step_with_no_archive_that_has_failed_after_a_commit_is_resumed_by_retry`, in `tests/tests/cluster/identity.rs`.

**Cost.** Without `--retry`, the next step returns the failed job's code and says that nothing was run, as everywhere else. It used to stop with 65.

**Found by** an independent tester.
