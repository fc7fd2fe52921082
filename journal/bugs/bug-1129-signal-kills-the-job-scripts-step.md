# B1129: SIGUSR2 kills the step of job.sbatch (fixed)

Independent testing of launching found it, against a real Slurm 22.05.

**How it showed.** After `scancel --signal=USR2`, every task died, and the job was requeued without a suspension.

**Cause.** Slurm signals every process of a step. The shell around each node trapped only SIGTERM and SIGUSR1.

**Fix.** It traps SIGUSR2 and SIGALRM too, at no cost. SIGURG kills nobody.

**Left as it is.** With `--batch` or `--full` the signal goes to the script itself, and ends it, as it would any script. A trap there would swallow a signal that was meant for the ranks.

**Test.** `signals_reach_the_ranks_from_the_command_and_under_the_job_script`.
