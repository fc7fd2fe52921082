# B2520: A node that reboots quickly under Slurm ends the whole run (fixed for the command's own step)

**Found by** a trial under a real Slurm 22.05, with `--no-kill` and a spare.

**How it showed.** The job was restored on the spare. Then the dead node came back, before Slurm had given it up, and reset its connection to `srun`. That killed every healthy task, and the command returned 69.

**Fix.** If `srun` returns and no task has reported the job's end, `cutline run` starts a new step on the nodes that are left (`run/next_step.rs`). With a real reboot in network namespaces the run then ended with 0.
`srun` first waits 32 s for the lost node.

The new step must be the same run, so:

- The archive must show a job that this command has started or resumed, and that is still running. An older note could be that of the last segment.
- It gets `--once`, and loses `--fresh` and `--retry`. `--timeout` is what is left of it.
- Standard input starts again from its beginning. That needs a file, or a pipe whose writer had ended. With a terminal or an open pipe the command returns 69, as before: `srun` reads ahead, and rank 0 would miss those bytes.
- After three new steps with no commit in between it gives up.

**Left.** `job.sbatch`, and a script's own `srun cutline run`, start their step themselves. The first requeues the job, which is right but waits in the queue. A step that is killed with `scancel --signal=KILL JOB.STEP` is replaced too.

By its source, current Slurm ignores `--no-kill` under `--distribution=arbitrary`. The command never asks for that, and keeps `SLURM_DISTRIBUTION` from its `srun`. Whoever places tasks that way in future must know this.

**Test.** `in_the_place_of_mpirun_a_step_that_is_killed_is_followed_by_one_that_goes_on_with_its_input` kills the step as `srun` does.
