# B643: After a power cut, the job's own write passed for an edit from outside

**How it showed.** In the check of the promises (seeds 52014 and 53005). A model made a file, opened it again, overwrote a byte and read that back, as NetCDF does. After a power cut
every resume stopped with 65, saying that the file had just been edited in place. The bug came with the fix of [B21](bug-021-redone-work-reads-other-inputs.md).

**The cause.** With its notes lost, the read counted as one of an input, so the redone work watched the file. The watch knew the job's writes by their records, and a new file has none.

**The fix.** Before it stops the run, the watch asks the notes too.

**The test** is `a_write_to_a_file_that_the_job_has_made_and_opened_again_is_not_taken_for_an_edit`, in `redone_inputs`.

**Cost.** One reading of all ranks' notes for each such file. This watch no longer sees an outsider's edit of a file that the job has written since its last commit.

**Found by** the check of the promises.
