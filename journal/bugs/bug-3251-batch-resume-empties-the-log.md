# B3251: After a resume under Slurm, `> model.out` lacks all earlier lines (fixed)

**Found by** independent testing of batch jobs.

**How it showed.** The resubmitted script emptied the file. Unless the first node won the election, nothing printed the earlier lines again, and the job returned 0.

**Cause.** A task sees only Slurm's pipe, and could find the file only through an `srun` on its own machine.

**Fix.** The command measures its files, and hands that to its tasks (`output/destination.rs`). At the end it also completes the file, as for [B3256](bug-3256-short-outage-diverts-the-log.md).

**Cost.** None that shows.

**Test.** `a_batch_scripts_own_file_ends_with_every_line`, in `process/own_output.rs`, and `a_task_goes_by_the_file_of_the_command_that_has_started_it`.
