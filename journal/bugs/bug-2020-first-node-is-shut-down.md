# B2020: Under `job.sbatch`, shutting the first node down ends the batch job (open)

**Found by** independent testing under a real Slurm 22.05. 882756b8 has it too.

**How it shows.** Each process of the first node gets SIGTERM. The tasks on all healthy nodes are killed with no last snapshot, and the job fails and is not requeued, in 3 runs of 3. Shutting another node down did no harm in 2.

**Cause.** The script dies of that signal, and its `srun` answers it by killing the step, whose tasks would have requeued the job. A frozen `srun` that wakes after Slurm has given its node up kills them too.

**Not built.** A fix has to tell this from `scancel`, which sends the same signal.

**Test.** `open/b2020_first_node_is_shut_down.py`, which is expected to fail.
