# B1174: A rollback writes far above the job's files, and the job's own changes are blamed on another program

**Found by** independent testing of the tests that fail now and then. `with_the_journal_on_another_file_system` failed in about one run of twenty, in two ways.

## Sixteen restores fail with "Permission denied" (fixed)
**Cause.** The job has removed a file with its directory, and the journal is on another file system, so nothing pins that file. The rollback finds it under another of its names, and links it to a
temporary name while it moves directories. With the file's own directory gone, it took any directory that the records know on that disk. They know all up to the mount point.
So it chose one by the order of their identities, such as the parent of the user's scratch space. Where it was allowed to, it wrote there, and then set that directory's time back.

**A wrong guess** was the program's directories of mode 0555. Tracing the system calls of a resume of a failed run showed the link.

**Fix.** The temporary name goes where the rollback begins to make the missing directories again. A file that is to get no name goes where the job has changed a name, and may write. It costs nothing.

**Test.** `a_rollback_writes_to_no_directory_above_those_that_the_job_has_changed`.

## "Another program has emptied, removed, renamed or answered files" (no longer seen)
The same program stopped so in 2 runs of 3 with seed 5 and killed ranks. With the fixes of [B985](bug-985-append-by-a-flag-gets-a-wrong-receipt.md), B1163 and B1164 it ended right in 2 of 2.
The test itself has not stopped so in 56 runs, of which 26 lacked those fixes. So it was not reproduced there, and which fix ends it has not been shown.

By the code, each of the three gives this message. The file of seed 5 is a large input that the job had rewritten, as in B1163, and the test's was a name that had become a directory, as in B1164.
