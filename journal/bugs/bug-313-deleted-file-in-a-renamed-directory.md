# B313: A file that the job had deleted took the place of its output

**How it showed.** `files_at_random in_a_shared_folder`, with its own seed and faults at other times, said that a file "has been put back", and
set "another program's version" aside. There was no other program. **The file was wrong, and the exit code is 0 in such a case.**

**The cause.** After a rollback, the names that the lost work had written are watched. If the job writes to a file that the kernel calls
`NAME (deleted)`, and `NAME` is watched, a script is taken to have removed it, and it gets its name back. That holds because the job ends the
watch on a name that it removes itself. But the job had deleted `z/a`, kept it open, and renamed `z` to `x/b`. The kernel then called it
`x/b/a (deleted)`, and that name was still watched.

**The fix.** A rename of a directory notes that in the marks below its new name. There, a deleted file is believed to be the watched one only if the
journal knows it by its identity.

**The test.** `a_file_that_the_job_has_deleted_does_not_come_back_in_a_directory_that_it_then_renames` in `tests/tests/files/habits.rs`. Without the fix it fails.

**What it cost.** In such a directory, a script that removes a file between the redone work's `open` and its first write is not noticed, as in a plain run.

**Found by** `files_at_random`, run with other seeds or faults than the test suite's.
