# B858: What a rollback has set aside is deleted at exit 0 under Slurm, and by a loop's next command

**How it showed.** A restore took a colleague's correction out of an open file, and kept it in `nodes/NODE/set-aside/`, with a warning. Under `srun` the command removed that as it returned 0. In a loop, the next command did.

**Cause.** Neither the removal of a step's or an ssh host's directory, nor the emptying of `--dir` for the next job, looked for it. The first also took `unprinted.out`.

**Fix.** Both first rename each `set-aside` that has a file to `set-aside-N` at the top of `--dir`, and say so. A directory that has one of those, or `unprinted.out`, stays, with nothing else in it.

**Test.** `what_has_been_set_aside_outlives_the_next_jobs` and `what_has_been_set_aside_or_not_printed_outlives_a_slurm_steps_directory`, in `tests/tests/lifecycle/rerun.rs`.

**Cost.** These copies stay until the user removes them, also in a node's `$TMPDIR`. Spare copies may take 4 GiB for each job that was restored.

**Found by** an independent tester.
