# B850: By ssh, a job whose snapshots were gone started anew among its own files

**How it showed.** A job with no archive was suspended, and resumed on other hosts, or after their `/var/tmp` had been purged. It started from the beginning, doubled its output, and ended with 0.
With `--join` or under Slurm it stops with 65.

**Cause.** A host that is given a key it does not know empties its directory, and did so as `--fresh` does. That also takes the unfinished job's mark off its journal, which is all that could stop the start.

**Fix.** The host only empties its directory. The mark goes only if the user has said `--fresh`.

**Test.** `hosts_that_have_lost_their_snapshots_do_not_start_anew_among_the_jobs_files`, in `ssh`.

**Cost.** Whoever removes the `--dir` of an unfinished job to start anew now needs `--fresh`, as on any cluster.

**Found by** an independent tester of the operator's tools.
