# B312: Room that the job had allocated in a log was kept as another writer's lines

**How it showed.** `files_at_random on_machines_own_disks`, with seed 981323 and 24 faults, warned that a file "has been rolled back, except
for what others have appended to it", though there was nobody else. Much later the machine came back with that file, which the job had deleted,
and the run stopped with 65. On a shared file system the same cause gives **a wrong file and exit code 0**.

**The cause.** A file that the job only appends to counts as a log, and a rollback keeps the bytes in it that no append of the job explains.
`fallocate` without `FALLOC_FL_KEEP_SIZE` erases nothing, so it was treated like `chmod`, and left the file a log. But it lengthens it. The zeros
were taken for another writer's, and the redone work appended after them. The call did not claim the file's end during a cut either.

**The fix.** Such a call counts as a change at the file's end, as `ftruncate` does.

**The test.** `room_that_is_allocated_at_the_end_of_a_log_is_not_taken_for_another_writers_lines` in `tests/tests/files/habits.rs`. Without the fix it fails.

**What it cost.** In an epoch in which the job does this to a log, that file is not treated as one that others may share.

**Found by** `files_at_random`, run with other seeds or faults than the test suite's.
