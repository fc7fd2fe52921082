# B34: The death of the first Slurm node lost all later output

**How it showed.** The job was restored and ran to its end, but 50 of 100 lines were printed, `AFTER` never ran, and Slurm kept the job as running.

**Cause.** Output went through `srun`, and only the script could requeue. Both ran on the node that had died.

**Fix.** Each task appends to the job's output files itself, if it sees the same files. The script writes a heartbeat file. When their run has returned, the
first eight tasks requeue the job if that stands still for 30 seconds. On NFS standard error gets its own file, since appends from two clients can overwrite
each other; no test covers that. Where Slurm tracks tasks by process group, cutline must be the task itself, and nobody requeues.

**Test.** `the_death_of_the_scripts_own_node_loses_no_output_and_the_chain_goes_on`, in `slurm.rs`.

**Cost.** About a second at the end of each segment.



**Left open.** A script with a plain `srun` still loses that output. A task could ask Slurm for the job's output file, but not whether `srun` had
been redirected elsewhere, nor which lines it had passed on before it died. The case is `b032_resume_through_a_relay_loses_earlier_lines.py dies`. If the first
node dies outside a step, the job sits until its limit.
