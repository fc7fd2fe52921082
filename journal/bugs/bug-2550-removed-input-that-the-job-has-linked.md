# B2550: A rollback brings back a removed input that the lost work had linked (open)

**Found by** independent testing of scripts beside a job.

**How it shows.** The lost work gives an input a second name, as `cp -al` does. A script removes the input, and the power is cut. The rollback brings the input back with a warning, and the run ends with 0.

**Cause.** A link records its source as a file of the snapshot, together with its name. `replaced_sources` in `undo/src/rollback/audit.rs` stops the run if another file has that name, but not if it is empty.

**Fix.** None has been built. That check could count an empty name too. But after a power cut nothing tells a linked input from a settled output that the job has linked, and which an archiver may take.

**Test.** `open/b2550_removed_input_that_the_job_has_linked_comes_back.py` is expected to fail.
