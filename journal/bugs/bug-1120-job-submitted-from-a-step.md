# B1120: A job that is submitted from inside a step runs on one node (fixed)

Independent testing of launching found it, against a real Slurm 22.05.

**How it showed.** `sbatch --nodes=3` was called from the shell of `srun --pty`. All ranks and both copies of each commit were on the first node, and nothing was said.

**Cause.** `sbatch` passes on its submitter's variables, and Slurm overwrites only those that apply to a batch script. The command took the inherited `SLURM_STEP_*` for its own step of one node.

**Fix.** Before anything reads them, `run/slurm_queries.rs` corrects the variables that Slurm contradicts. `scontrol listpids` tells which job and step the process belongs to.
Where that has no answer, as in a container, a step with nodes outside the job is another job's. The count of restarts and the array's number go stale in the same way, and come from `squeue`.
An inherited `SLURM_NTASKS` goes with its step, so that a line without `-n` gets the job's own slots.

**Options.** Comparing the lists of nodes alone fails when the new job gets the step's node. `squeue --steps` fails when the new job has a step of the same number, and would have every task call the controller.
The title of the nearest `slurmstepd` is hidden where `/proc` has `hidepid`.

**Cost.** One local `scontrol` for each command that finds a step's variables, and one `squeue` in a requeued job or an array.

**Left as it is.** Without `--fresh`, the tasks of a user's own step on several nodes keep an inherited count of restarts. It is only a part of a name there, which they must all share.

**Test.** `a_job_that_is_submitted_from_a_step_of_a_requeued_job_is_neither`.
