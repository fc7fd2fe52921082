# B3256: A short outage of the first node cuts `> model.out` short (fixed)

**Found by** independent testing of batch jobs.

**How it showed.** After 15 s without a network the script lived on, but the rest of the lines went to Slurm's log. The job returned 0.

**Cause.** A printer cannot tell a dead `srun` from one that is cut off, and goes round it for good. The command never heard of that.

**Fix.** When a job that was restored ends with 0, the command compares its file with the kept logs, and adds the lines that are missing (`output/completion.rs`). A file that is appended to is completed only if a printer has noted that it went round `srun`. If that cannot be done, the command returns 65.

**Cost.** The command reads its output and the kept logs once more, and needs some 30 bytes of memory for each different line. Added lines stand at the end, rank by rank.

**Test.** `a_batch_scripts_own_file_ends_with_every_line`, in `process/own_output.rs`.
