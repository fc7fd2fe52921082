# B421: A file server that answered with errors for 45 s ended the run

**How it showed.** By reading. A failover that returns errors instead of blocking used up the 16 restores that a job may try in a row, and the run stopped with 65, which `job.sbatch` does not requeue.

**The cause.** Each restore was tried whether or not the file system was back.

**The fix.** Before it puts files back, a node asks the working directory and the `--shared` ones for `statfs`. While that fails with an I/O error, it waits and says so, for up to `--rank-timeout` in each restore (`node/outage.rs`). So an outage of about a quarter of an hour is outlasted. The wait is bounded because the fault may be one machine's, which is replaced only after its restore has failed twice.

**The test.** `a_file_server_that_answers_only_with_errors_uses_up_no_restores` in `io_errors.rs`.

**Found by** reading; who read it is not recorded.
