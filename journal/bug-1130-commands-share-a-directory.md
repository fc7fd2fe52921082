# B1130 and B1343: The commands of an allocation all use `.cutline` (open)

Independent testing of launching found it for jobs of one node, and that of the operator's tools for jobs by ssh.

**How it shows.** The second task of an array returns 2. So does the first line of a script that is submitted again while its model is suspended. Nothing is lost. A `--dir` for each command avoids it.

It is the same under `srun cutline run` and with `--local-nodes` (B1485).

**Cause.** Only the archive is named after the command.

**What was tried, and taken back.** An array's task, a command with `--once`, and a command that found another's unfinished job in `.cutline` got `.cutline.state-HASH`.
That gave [wrong results with exit code 0](bug-1381-a-second-default-directory.md), which is worse than the stop.

**Why it is hard.** The command line cannot tell a script's other program from the same model with an edited argument. The first may run, and the second must be refused.
Moving aside only for another `--wdir` would keep the files apart, but `cutline suspend` and `cutline confirm` without `--dir` would then be answered by the wrong job.

**Test.** `open/b1130_tasks_of_one_node_share_a_directory.py` in `tests/known-issues`, which is expected to fail.
