# B1130 and B1343: The commands of an allocation all use `.cutline` (fixed for jobs with a `--wdir` of their own)

Independent testing of launching found it for jobs of one node, and that of the operator's tools for jobs by ssh.

**How it shows.** The second task of an array returns 2. So does the first line of a script that is submitted again while its model is suspended. Nothing is lost. A `--dir` for each command avoids it.

It is the same under `srun cutline run` and with `--local-nodes` (B1485).

**Cause.** Only the archive is named after the command.

**What was tried, and taken back.** An array's task, a command with `--once`, and a command that found another's unfinished job in `.cutline` got `.cutline.state-HASH`.
That gave [wrong results with exit code 0](bug-1381-a-second-default-directory.md), which is worse than the stop.

**Fix.** The second attempt goes by where the files are, and not by the command (`default_dir.rs`). On one node of a batch job, a job that works in a `--wdir` of its own gets `.cutline.wdir-HASH`
if it is an array's task, or if `.cutline` is taken by a job that works elsewhere. Every later command for that `--wdir` finds an unfinished job there, with any arguments, also outside the allocation.
A task's `suspend` or `confirm` finds it by a link. Any other one without `--dir` is refused while such a job is unfinished.

**Cost.** From outside an array, a task with a `--wdir` is asked with `--job` or `--dir`.

**Left open.** The stop stays for commands with one working directory, where the line cannot tell another program from the same model with an edited argument. It stays by ssh (B1343),
and for a `--once` that may have finished in `.cutline` before another job took that over.

**Tests.** `jobs_that_work_in_directories_of_their_own_keep_apart_and_are_found_again`, and `fixed/b1130_tasks_of_one_node_share_a_directory.py` in `tests/known-issues`.
`open/b1130_tasks_with_one_working_directory.py` shows what is left.
