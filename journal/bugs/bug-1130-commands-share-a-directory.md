# B1130 and B1343: The commands of an allocation all use `.cutline` (open)

Independent testing of launching found it for jobs of one node, and that of the operator's tools for jobs by ssh.

**How it shows.** The second task of an array returns 2. So does the first line of a script that is submitted again while its model is suspended. Nothing is lost. A `--dir` for each command avoids it.

It is the same under `srun cutline run` and with `--local-nodes` (B1485).

**Cause.** Only the archive is named after the command.

**What was tried, and taken back.** An array's task, a command with `--once`, and a command that found another's unfinished job in `.cutline` got `.cutline.state-HASH`.
That gave [wrong results with exit code 0](bug-1381-a-second-default-directory.md), which is worse than the stop.

**The second attempt, taken back too.** Only a job with a `--wdir` of its own moved, to a directory named after that `--wdir`, and a link led a task's other commands there.
Both original cases held. Independent testing of that change then found four wrong answers, which no release has had:

| Bug | How it showed |
|---|---|
| B1930 | Two arrays had a task of one number, and `confirm` and `suspend` went to the other's job |
| B1931 | After the submission's directory was renamed, a suspended task began again and appended, with 0 |
| B1935 | After `rm -r .cutline` and the output, a `--once` task ran nothing, with 0 |
| B1936 | `confirm` with the whole path of `.cutline` was answered by a job that had finished there |

The first two could be mended by other names. The last two come from scripts that rely on `.cutline`, as the manual lets them. A third attempt should move a job only where it would stop today, and to a place inside `.cutline`.
`fixed/b1931_moved_task_starts_anew.py` and `fixed/b1935_once_finds_a_job_that_was_cleared_away.py` stay as guards.

**Why it is hard.** The command line cannot tell a script's other program from the same model with an edited argument. The first may run, and the second must be refused.
Moving aside only for another `--wdir` would keep the files apart, but `cutline suspend` and `cutline confirm` without `--dir` would then be answered by the wrong job.

**Test.** `open/b1130_tasks_of_one_node_share_a_directory.py` in `tests/known-issues`, which is expected to fail.
