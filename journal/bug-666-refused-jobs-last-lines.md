# B666: A job that was refused could lose the lines that it had printed

**How it showed.** Once, under load, `a_step_that_failed_or_was_refused_before_any_commit_is_run_again_with_or_without_an_archive` lacked the line that rank 0 had printed just before its refusal.

**Cause.** By reading, since that run's logs were not kept: lines are printed under a lease of 3 s, and a node that is leaving waits 3 s for a slow printer. Both limits were lifted
only for a job that has finished. A refused one that took longer to leave dropped its lines.

**Fix.** A refusal before the first commit counts as final too, since no resume will print those lines.

**Test.** That test, which meets it by chance. None forces it.

**Cost.** Such a job waits a little longer for its printer.

**Left open.** With a reader that is over four seconds late, the lines are still dropped, without a warning: 12,773 of 40,000 arrived when rank 0 ran `seq 40000; unshare -U true` into
`{ sleep 20; wc -l; }`. `Driver::handle_tick` and the launcher's `has_finished` also wait only for a job that has finished.
