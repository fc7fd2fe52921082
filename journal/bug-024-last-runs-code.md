# B24: A new run returned the last run's 0, and ran nothing

**How it showed.** After a job had ended with 0, the same command and key were used on other machines. One that waited 20 s for the
others returned 0. With `--etcd` they all did, without a word.

**Cause.** A machine with no record of the job was taken for a late one, by the note in the home directory or by the finished record in
the site's etcd. It may as well be early for the next run.

**Fix.** The note's 0 counts for such a machine only with `--once`, under a key that is this run's own, or if the note was written after
the command had started. Otherwise the machine goes on waiting. In a site's etcd it founds a new job, unless it has seen the old one
running. That job starts only once a majority of the machines is there, so a late spare does not run the model again by itself.

**Tests.** `an_early_machine_of_the_next_run_does_not_return_the_last_runs_code` and
`new_machines_run_the_job_again_on_a_sites_etcd_but_a_late_spare_alone_does_not`, in `tests/tests/identity.rs`.

**Cost.** A spare that is started after the job has ended with 0 waits, until `--wait` ends that with 69.

**Left open.** A machine in a loop that has missed a whole segment still returns that segment's code, to keep in step. It needs to have
finished the one before less than two minutes ago, and the others must have finished that segment, in the same directory, and begun another.
