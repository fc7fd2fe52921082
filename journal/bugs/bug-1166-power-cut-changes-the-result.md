# B1166: A power cut changes the result of a job that is alone (fixed)

**Found by** independent testing of the tests that fail now and then. `names_and_bytes_outlive_power_cuts_of_a_disk_that_is_not_the_journals` ended with 0 and other digests in 2 runs of 9.
Others stopped with "that file was longer then".

**Cause.** It is B1160 and B1161. The program reads each of its files after a step, and then writes it again. The power cut took the notes of those writes and left the log of reads.
So the file counted as somebody else's, and redone work was shown the end that the lost work had seen of a later version, or stopped because the file was shorter than that.

**A wrong guess** was that the rollback had left wrong sizes, since only the files' disk had lost its power. But both wrong runs had a warning that needs the journal's disk to have lost it. In spite of the test's name, the journal lies beside the files.

**Fix and cost.** Those of B1160: a record, and not only a note, says that the job writes a file.

**How it was checked.** The test's eight power cuts, without its long end, on four busy cores: 5 of 16 runs stopped with "longer then" before that fix, and none of 24 with it. Neither series gave a wrong digest, so
that those had the same cause follows from the code alone.
