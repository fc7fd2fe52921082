# B2553: `--if-taken redo` stopped again, and blamed a delivery (fixed)

**Found by** independent testing. Its case was not kept, so it was found again by trying five short jobs with three scripts at each step.

**How it showed.** During redone work a script moved an output away and left another file in its place. The job read that and removed it, and the next restore stopped.
With `--if-taken redo` the job made the output again, and stopped at the same read: "another file was delivered under that name".

**Cause.** A file that the job has read and removed, but has never written, counts as a delivery, and redone work must find the same one.

**Fix.** Under `--if-taken redo`, a file that the job has itself written is read as it is, whatever the lost work had found under its name (`judge` in `input_replay/mod.rs`).

**Not changed.** If a commit comes between the job's write and the script's replacement, a redone rename of that file can still stop. That message asks for the file to be put back, and names no delivery.

**Test.** `redoing_does_not_take_a_file_in_the_place_of_a_moved_output_for_a_delivery`.
