# B2544: A deleted file that was open had a new time of change after a restore, and another inode number for a child (fixed)

**Found by** independent testing of the fixes of [B139](bug-139-rmtree-across-a-cut.md) and [B1169](bug-1169-oldest-restart-looks-the-newest.md).

**Cause.** Such a file comes back as a copy. Only the restored process knew its old number, and nothing knew its time.

**Fix.** The rank writes the numbers of its open files into the page that it shares with its descendants. At each cut a process notes the times of its deleted files, and a restored rank writes those into that page too.
A child had also counted the copy's name in the journal as a link.

**Not chosen.** The journal's table of numbers has one writer, and nodes load their blocks at the same time.

**Tests.** `a_deleted_file_that_is_open_keeps_its_time_and_its_number_for_a_child_too` and `a_deleted_file_keeps_its_times_for_a_process_that_first_looks_after_the_restore`.
