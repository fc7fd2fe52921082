# B118: A power cut at the job's end left the journal, and no list of settled files

**How it showed.** The check of the promises cut the power after the ledger had the job's end and before the command returned (seeds 27009 and 27053). The next command returned 0, but `.cutline-JOB` stayed in the working directory, and `files --settled` printed nothing. 493d1ef does the same.

**Cause.** A command that finds its job finished starts no nodes, and only nodes wrote that list and removed the journals.

**Fix.** If the last command never returned its exit code, such a command does both, for each node in its `--dir` that had ranks at the end.

**Test.** `a_command_that_finds_the_job_finished_lists_its_files_and_removes_the_journal_that_the_last_one_left`, in `settled`. It kills every process at that point; the seeds were not run again.

**Cost.** On a cluster that command waits up to ten seconds for the other machines to make their lists.

**Found by** the check of the promises.
