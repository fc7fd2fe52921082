# B3000: On FUSE, a rollback undid an edit of a closed file with two writers

**Found by** independent testing of the known bugs.
**How it showed.** Two ranks wrote a history file and closed it, and a script corrected its header. After a loss the correction was gone, and the job ended with 0.
**Cause.** Of two comparisons with the receipts, one was only for a closed file with one writer, and the other only for an open file.
**Fix.** The second, which allows for clients that send one another's old bytes, now covers all of any file that is [at rest](../files-at-rest.md). A closed file is.
**Tests.** `fixed/b3000_edit_of_a_closed_parallel_file_is_undone.py`, and `so_does_one_of_a_file_with_several_writers_that_is_closed_or_at_rest` in `files/tests/taken/rests.rs`.
