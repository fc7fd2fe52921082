# B1128: SIGALRM and SIGURG vanish under Slurm (fixed)

Independent testing of launching found it, against a real Slurm 22.05.

**How it showed.** In a job of several nodes, SIGUSR2 to the command reached the ranks, and these two did not.

**Cause.** The command sent them to its `srun`, which passes neither on.

**Fix.** That of [B987](bug-987-resume-undoes-a-signal.md): the command finds the nodes through the archive, and the signal goes by the ledger. It costs nothing more.

**Test.** `signals_reach_the_ranks_from_the_command_and_under_the_job_script`.
