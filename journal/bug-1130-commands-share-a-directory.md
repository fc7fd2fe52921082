# B1130 and B1343: The commands of an allocation all use `.cutline` (fixed)

Independent testing of launching found it for jobs of one node, and that of the operator's tools for jobs by ssh.

**How it showed.** The second task of an array returned 2. So did the first line of a script that was submitted again while its model was suspended, and it advised `--fresh`, which would have discarded the model's run.

**Cause.** Only the archive was named after the command.

**Fix.** `run/default_dir.rs` keeps `.cutline` for the command whose unfinished job it holds, and for any command while it is free. Another command, and every task of an array, gets `.cutline.state-HASH`, and keeps it.

**What failed on the way.** With the first fix, a command with `--once` that had finished in `.cutline` ran again while a later command's job lay there. With no archive to tell, it now has its own directory from the start.

**Options.** Always naming the directory by the hash would break `cutline status` and `cutline confirm` without `--dir`, in scripts that have one command.

**Cost.** As on several nodes under Slurm, a line with other arguments is now another job, where it was refused. Under PBS, LSF and Grid Engine, the other commands need `--dir` for such a directory.

**Left as it is.** Two jobs that are no array, and start in one directory at the same moment on two machines, may still meet in `.cutline`. One then returns 2.

**Tests.** `under_pbs_a_scripts_commands_and_an_arrays_tasks_keep_apart_on_one_node_and_on_several` and `in_an_allocation_of_one_node_once_holds_while_a_later_command_is_suspended`.
