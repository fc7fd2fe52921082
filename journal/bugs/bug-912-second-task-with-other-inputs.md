# B912: A node's second task still returned 0 if it differed only in its input or a variable, or came late

**How it showed.** Two tasks on a node ran `exec cutline run ./model < in$SLURM_PROCID`, or set a variable each, or the second's script outlasted the first's job. The second never ran, and returned 0.

**Cause.** The fix of [B855](bug-855-second-task-on-a-node.md) compared only commands and directories, and took a first task that had gone for the same.

**Fix.** A file on standard input is compared too. A task that finds the first gone is refused, unless it became cutline within two seconds of its start.

**Left open.** Variables are not compared, because Slurm and a site's plugins give each task others, and nor is input from a pipe or a here-document. A first task that has ended within those two seconds cannot be compared at all.
Nor can one that has ended before the second is even forked, as in the case's form `late`; `srun` forks them together.
The case is `b912_second_task_with_other_inputs_returns_0.py variable`.

**Test.** `a_nodes_second_task_returns_0_only_if_the_first_runs_the_same_job_and_no_script_goes_on`, in `slurm`.

**Cost.** A slow script's further tasks are refused if the first finds its job finished under `--once`.

**Found by** an independent tester who attacked the fix of B855.
