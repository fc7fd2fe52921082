# B375: `job.sbatch --fresh` always gave a usage error

**How it showed.** `sbatch job.sbatch --fresh -n 4 ./model` ran nothing: "the argument '--from' cannot be used with '--fresh'".

**Cause.** The script gave every step `--once` and `--from archive`, and passed `--fresh` on beside them. Had it been accepted, each requeue would have repeated it.

**Fix.** The script takes `--fresh` out of the options before the programs. It removes the chain that the same submission would have gone on with, unless that
is still in the queue, and begins a new one. A segment gets `--fresh` in place of the other two options only while no run has started in its archive. With a
`CHAIN_DIR` that holds another job's chain, it stops with 2.

**Test.** `the_job_script_starts_anew_with_fresh_and_keeps_its_work_through_a_requeue`, in `tests/tests/launch/slurm.rs`.

**Cost.** None.

**Found by:** not recorded.
