# B34: The death of the first Slurm node lost all later output

**How it showed.** The job was restored and ran to its end, but 50 of 100 lines were printed, `AFTER` never ran, and Slurm kept the job as running.

**Cause.** Output went through `srun`, and only the script could requeue. Both ran on the node that had died.

**Fix.** Each task appends to the job's output files itself, if it sees the same files. The script writes a heartbeat file. When their run has returned, the
first eight tasks requeue the job if that stands still for 30 seconds. On NFS standard error gets its own file, since appends from two clients can overwrite
each other; no test covers that. Where Slurm tracks tasks by process group, cutline must be the task itself, and nobody requeues.

**Test.** `the_death_of_the_scripts_own_node_loses_no_output_and_the_chain_goes_on`, in `slurm.rs`.

**Cost.** About a second at the end of each segment.

**With a plain `srun`.** After each loss the printer calls `srun` at the address that Slurm gives its tasks. If it has gone, the printer asks Slurm for the job's output files, and
appends to them itself. Nobody knows which lines `srun` had passed on, so all are printed again, with a notice. If this machine does not see that file, they go to `unprinted.out`, and 0 becomes 65.
A living `srun` on another machine answers the call with one line of complaint. The test is `lines_reach_the_jobs_file_after_the_loss_of_a_plain_srun`.

**Left open.** If any other reader dies, the later lines are only in the ranks' logs, with a warning and exit code 0, since that cannot be told from `| head`. The case is
`b032_resume_through_a_relay_loses_earlier_lines.py dies`. If the first node dies outside a step, the job sits until its limit.

Returning 65 in place of 0 after any reader's death was built, and the case then stops loudly. It was left out, because `cutline run | head` then fails too, against the promise that a closed pipe costs only a warning.
A command that resumed the job still returned 0.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.

**Closed** by [keeping-the-whole-log.md](../keeping-the-whole-log.md). What a reader does to its own file is a limit, and the case above has made way for `tests/tests/process/kept_logs.rs`.

**Logs that nothing takes.** If neither the archive nor `--dir` took a block's logs, there was only a warning. Now each receipt of the printer says whether a reader has refused lines, or whether an earlier
printer has had some, of whose fate nothing is known. A block with such a receipt and no kept logs stops the job with 65 in place of reporting its end, so the last commit stays. A full disk alone stops nothing while the one
reader has taken every line. The test is `a_job_whose_lines_are_nowhere_does_not_end_with_0`.

**The limit.** A reader may take lines and die before it has passed them on. The write has succeeded then, and a pipe tells its writer nothing more, so `mpirun` returns 0 too.
