# B24: A new run returned the last run's 0, and ran nothing

**How it showed.** After a job had ended with 0, the same command and key were used on other machines. One that waited 20 s for the
others returned 0. With `--etcd` they all did, without a word.

**Cause.** A machine with no record of the job was taken for a late one, by the note in the home directory or by the finished record in
the site's etcd. It may as well be early for the next run.

**Fix.** The note's 0 counts for such a machine only with `--once`, under a key that is this run's own, or if the note was written after
the command had started. Otherwise the machine goes on waiting. In a site's etcd it founds a new job, unless it has seen the old one
running. That job starts only once a majority of the machines is there, so a late spare does not run the model again by itself.

**Tests.** `an_early_machine_of_the_next_run_does_not_return_the_last_runs_code` and
`new_machines_run_the_job_again_on_a_sites_etcd_but_a_late_spare_alone_does_not`, in `tests/tests/cluster/identity.rs`.

**Cost.** A spare that is started after the job has ended with 0 waits, until `--wait` ends that with 69.

**A machine that had missed a whole segment** of its own loop still returned that segment's code, to keep in step. That its command was meant for that
segment is a guess, and after a 0 its script went on to use output that the next segment was already changing. It now returns 69, and says how the job ended.
The job is noted as ended all the same, so the next command joins the segment that is running. A script with `set -e` stops there, and the others go on
without that machine, as they already have. `a_machine_that_misses_a_whole_segment_catches_up`, in `rerun.rs`, now expects the 69.

**Found by** the review of commits, at 493d1ef.
