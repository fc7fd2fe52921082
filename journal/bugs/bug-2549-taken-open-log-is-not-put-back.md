# B2549: `--if-taken redo` did not put back an open log whose name the lost work had made again (fixed)

**Found by** independent testing of the cures that stops offer.

**How it showed.** A script compressed or moved a log that the job had open, and the lost work then made a new file under that name. The resume stopped, and offered `--if-taken redo`.
With that the rollback removed the new file and left the name empty, so the rank could not open its log again.

**Cause.** The name was first recorded when the job made the new file, and was free by then. The rollback took that for its state at the cut.

**Fix.** If the record of a file that the job has written or held open is older than the record that calls its name free, the name is that file's (`find_taken_homes` in `undo/src/rollback/audit.rs`).
This is the rule by which [B2547](bug-2547-rotated-log-that-the-job-then-packs.md) stops the run. It goes by the records alone, so an interrupted rollback decides the same again.

**Not taken.** If the job has found a script's file under the name, that file keeps it. Giving the name back would delete the script's file without a copy.

**Test.** `an_open_log_comes_back_although_the_job_has_made_its_name_again`.
