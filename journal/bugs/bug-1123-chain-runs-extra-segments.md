# B1123: A chain runs segments that nobody asked for (fixed)

Independent testing of launching found it, against a real Slurm 22.05.

**How it showed.** A job that had been requeued submitted a chain of two segments, which was then requeued itself. It ran three.

**Cause.** Slurm sets `SLURM_RESTART_COUNT` only after a requeue, so the chain's first allocation had its submitter's 1, and so had the second. `job.sbatch` took the first's counter for an earlier call in the same allocation.

**Fix.** The script asks `squeue` for the count, and passes the answer on. The array's numbers are inherited too: a chain that a task of an array had submitted asked for that task's time limit, and requeued that task. Its name now comes from the same answer.

**Cost.** One `squeue` if either variable is set. If Slurm does not answer for two minutes, the script stops with 2.

**Left as it is.** `SLURM_ARRAY_TASK_ID` stays, since a program may take it for its member of an ensemble. A cluster that gives a job's number out again, in the same directory, is still taken for that job.

**Test.** `a_chain_that_a_requeued_task_of_an_array_has_submitted_requeues_itself_and_runs_each_segment_once`.
