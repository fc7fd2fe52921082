# B666: A job that was refused could lose the lines that it had printed

**How it showed.** Once, under load, `a_step_that_failed_or_was_refused_before_any_commit_is_run_again_with_or_without_an_archive` lacked the line that rank 0 had printed just before its refusal.

**Cause.** By reading, since that run's logs were not kept: lines are printed under a lease of 3 s, and a node that is leaving waits 3 s for a slow printer. Both limits were lifted
only for a job that has finished. A refused one that took longer to leave dropped its lines.

**Fix.** A refusal before the first commit counts as final too, since no resume will print those lines.

That was not enough for a reader that is over four seconds late: 12,773 of 40,000 lines arrived, since the coordinator and the command on one machine stayed only for a job
that had finished. They now stay for a refused one too.

**Test.** `a_reader_that_pauses_gets_the_last_lines_of_a_job_that_was_refused`, in `streams.rs`, on one machine and on a cluster.

**Cost.** Such a job waits for its reader, as one that has finished does.

**Found by** the test suite under load.
