# B859: A job with no standard input read that of an earlier command which had never run

**How it showed.** `cutline run -H ... < trial.in` found no host, and left with 69. The next command in that `--dir` was another job, with no input. Its rank 0 read `trial.in`.

**Cause.** A command that is given no input goes on with the last one's, so that a resume need not repeat it. That input was removed only together with a job, and there was none.

**Fix.** If neither `--dir` nor the archive holds a job, the input stays only for the same command. By ssh, that cannot be told from the resume of an interrupted job.

**Test.** `another_job_does_not_read_the_input_of_a_command_that_found_no_host`, in `ssh`.

**Cost.** None.

**Found by** an independent tester of the operator's tools.
