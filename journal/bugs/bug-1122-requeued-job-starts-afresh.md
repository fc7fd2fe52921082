# B1122: A requeued job of one node starts afresh again (fixed)

Independent testing of launching found it, against a real Slurm 22.05.

**How it showed.** A script with `--fresh` was requeued. On three nodes it stopped with 2. On one it discarded its commits, appended to its old files, and ended with 0.

**Cause.** The check lay in the code that reads a cluster's archive. Jobs on one machine, jobs by ssh and steps without an archive all went past it.

**Fix.** `run/requeue.rs` makes the check once, before any kind of launch, for the archive and for `--dir`. It also knows PBS's `run_count` and Grid Engine's `RESTARTED`, by their manuals only.

**What failed on the way.** The first fix protected unfinished jobs only, and the case still doubled its output: the ranks had run to their end between the requeue's SIGTERM and the last snapshot.
Refusing every finished job would stop the second round of a loop. So a Slurm job's entry in `~/.config/cutline/jobs` now has its count of restarts, and a run that has succeeded in an earlier allocation of the same job is not repeated either.

**Cost.** A requeued script that repeated a finished run with `--fresh` now stops with 2, and needs `--once`, or no option, in its place.

**Tests.** `fresh_in_a_requeued_job_on_one_machine_discards_no_commit` and `fresh_in_a_requeued_job_of_one_node_repeats_no_run_of_an_earlier_allocation`.
