# B2546: A rollback deleted a new input that the job had linked (fixed)

**Found by** independent testing of scripts beside a job.

**How it showed.** The lost work linked an input to another name, the user replaced the input, and the lost work linked that too. The rollback put the old one back, and deleted the new one without a copy.

**Cause.** A link records its source as a file of the snapshot. So two files claimed one name, and the new one passed for the job's own.

**Fix.** Of several files with a name that the job has never changed, only the one with the oldest time of change belongs to the snapshot (`forget_replacements` in `undo/src/rollback/audit.rs`).
The run then stops as for any replaced source, and `--if-taken redo` sets the new input aside.

**Test.** `an_input_that_takes_the_place_of_a_linked_one_survives_although_the_job_has_linked_it_too`.
