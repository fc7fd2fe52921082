# B2020: Under `job.sbatch`, shutting the first node down ends the batch job (fixed)

**Found by** independent testing under a real Slurm 22.05. 882756b8 has it too.

**How it showed.** Each process of the first node got SIGTERM. The tasks on all healthy nodes were killed with no last snapshot, and the job failed and was not requeued, in 3 runs of 3.

**Cause.** The script died of that signal, and its `srun` answered it by killing the step, whose tasks would have requeued the job.

**Fix.** The script and its watcher catch SIGTERM, and requeue the job if Slurm still shows it as running. After `scancel` it does not.

**Tried.** A trap in the script alone. A shell runs that only once `srun` has returned, and SIGKILL came first.

**Left.** `srun` still kills the step, so the job goes on from its last commit, in a new allocation. `scancel --full --signal=TERM` now requeues the job, as `--signal=USR1` does.
If the node can no longer reach Slurm when it has the signal, nothing requeues the job, and the same `sbatch` goes on with it.

**Test.** `tests/known-issues/fixed/b2020_first_node_is_shut_down.py`.
