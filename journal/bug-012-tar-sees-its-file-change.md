# B12: The job's `tar` failed on a file that had just been closed

**How it showed.** A model closed a large history file and ran `tar czf month.tgz history && rm history`. `tar` returned 1, "file changed as we read it".
No machine was lost, and the job ended with 0 and other files than a plain run's.

**The cause.** The journal's hard link goes when its copy is done, or at a commit. That moves the file's `ctime`, which `tar` compares before and after reading.

**The fix.** Each process remembers the last few files that it has looked at. It is shown the same `ctime` again while size, mode, owners, time of
modification and count of names are the same, if it looks through a descriptor or the count of our links has changed. Its own `rename`, `chmod` and the like
end that. Showing the time of modification in its place would have been simpler, but would hide every `mv` and `chmod` from an incremental backup.

**The test.** `a_pin_that_goes_does_not_move_the_time_of_change_and_a_rename_does`, in `crates/files/tests/rollback.rs`.

**What it cost.** A lock in each `stat`. A process that holds a file open does not see another process's `mv` of it in its `ctime`.

**Left open.** Two processes can still be shown different times, so an incremental `tar -g` may take an unchanged file once more. A cure needs a lasting note
for each file that was ever pinned. A `tar` outside the job is not helped either; it should take its files from `cutline files --settled`.
