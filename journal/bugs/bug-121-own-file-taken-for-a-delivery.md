# B121: After a power cut, the job's own file passed for a delivered input

**How it showed.** The check of the promises cut the power during `MPI_File_open` (seed 27101). Every resume then stopped with 65, saying that another file had been
delivered as `field.locktest.7`. That is Open MPI's own. The bug came with the fix of [B21](bug-021-redone-work-reads-other-inputs.md).

**The cause.** A file at a name that the notes call emptied counts as somebody's delivery. The power cut had kept the file, and lost the note that the job had made it.

**The fix.** After a power cut, the lack of a note is not taken to mean anything. Redone work that meets another version of a file that it had read still stops.

**The test.** `a_file_whose_creation_is_missing_from_the_notes_is_not_taken_for_a_delivery`, in `crates/node/files/tests/power_cuts`.

**A second mend.** That fix took every file which the job had moved or removed for its own, so after a power cut an input that was read and then moved away was not replayed, and a
delivery that was waiting was passed over. Both could give the next month's input in its place. The note of a read now says whether the file was somebody else's, and is then synced. So is a
note before the job makes a file under such a name. The tests, in the same place, are `an_input_that_the_job_has_read_and_moved_away_is_not_taken_for_its_own` and
`a_delivery_that_was_waiting_stops_the_redone_work_and_the_jobs_own_file_in_its_place_does_not`.

That mend at first overlooked `rename`, so a rank that renamed its next restart file over the one that it had read stopped at every resume. Renames and links
now make that note too, and a path in the lists of outputs is never taken for a delivery's. The test is
`a_file_that_the_job_has_renamed_over_one_that_it_had_read_is_not_taken_for_a_delivery`.

It also overlooked that another rank may replace the file, which is [B471](bug-471-restart-file-replaced-by-another-rank.md).

**Found by** the check of the promises.
