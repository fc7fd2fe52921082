# B680: A task of a job array resumed another task

**How it showed.** Task 1 of a Slurm array, with no archive, was killed. Task 2 got the same nodes, resumed task 1, and returned 0 without having done its own work. With
a shared directory that had been so since killed steps are resumed ([B44](bug-044-promises-that-cannot-be-kept.md)); the link of [B453](bug-453-slurm-node-without-its-directory.md) brought it to own disks.

**Cause.** A step took over the directories of any with the same nodes, directory and command. The tasks of an array differ only in their environment.

**Fix.** `SLURM_ARRAY_TASK_ID` has to be the same too. Task 2 now stops with 65, as any command does where the same one has left an unfinished run.

**Test.** `a_killed_task_of_a_job_array_is_not_resumed_by_the_next_task`, in `identity.rs`.

**What it does not cover.** Tasks that are given one `--archive`, or one `--dir` on a single node, are still one job, since an array is also a way to chain allocations. Other variables are not compared.

**Found by** a tester who attacked the fixes to the ends of jobs.

The case that shows what is left is `b680_array_tasks_share_one_dir.py`.
