# B121: After a power cut, the job's own file passed for a delivered input

**How it showed.** The check of the promises cut the power during `MPI_File_open` (seed 27101). Every resume then stopped with 65, saying that another file had been
delivered as `field.locktest.7`. That is Open MPI's own. The bug came with the fix of [B21](bug-021-redone-work-reads-other-inputs.md).

**The cause.** A file at a name that the notes call emptied counts as somebody's delivery. The power cut had kept the file, and lost the note that the job had made it.

**The fix.** After a power cut, the lack of a note is not taken to mean anything. Redone work that meets another version of a file that it had read still stops.

**The test.** `a_file_whose_creation_is_missing_from_the_notes_is_not_taken_for_a_delivery`, in `crates/files/tests/power_cuts`.

**What it cost.** A real delivery that was waiting at a power cut is not named. The job waits for it to be made again.
