# B12: The job's `tar` failed on a file that had just been closed

**How it showed.** A model closed a large history file and ran `tar czf month.tgz history && rm history`. `tar` returned 1, "file changed as we read it".
No machine was lost, and the job ended with 0 and other files than a plain run's.

**The cause.** The journal's hard link goes when its copy is done, or at a commit. That moves the file's `ctime`, which `tar` compares before and after reading.

**The fix.** Each process remembers the last few files that it has looked at. It is shown the same `ctime` again while size, mode, owners, time of
modification and count of names are the same, if it looks through a descriptor or the count of our links has changed. Its own `rename`, `chmod` and the like
end that. Showing the time of modification in its place would have been simpler, but would hide every `mv` and `chmod` from an incremental backup.

**The test.** `a_pin_that_goes_does_not_move_the_time_of_change_and_a_rename_does`, in `crates/node/files/tests/rollback.rs`.

**What it cost.** A lock in each `stat`. A process that holds a file open does not see another process's `mv` of it in its `ctime`.

**Other processes.** Two processes were still shown different times, so an incremental `tar -g` took an unchanged file once more. Now whoever makes or removes a pin leaves a note in the journal's `times/`:
the time that this has given the file, and the one that it had before. `stat` shows the earlier one only while the file has exactly the later, the same size, mode, owners and time of modification, and
the name under which it was pinned. So anybody else's change still shows, and a lost note only makes a backup take too much. The test is `nor_do_pins_move_it_for_a_process_that_has_not_looked_before`.

That costs about ten system calls for each pin that comes or goes, a `readlink` for some calls of `stat`, and an inode for each pinned file until the job deletes it or ends.

**Restores, file servers and renamed files** were left open by that, and are mended with [B1169](bug-1169-oldest-restart-looks-the-newest.md). The notes above now only prove inputs unchanged, and the program is shown others.

**A `tar` outside the job** saw the time move when a commit removed the pin of a finished file that the model had renamed. If the process had written that file in the interval before, and it is small, a copy now takes
the pin's place before the rename, as at a `close`. That costs such a rename a copy of up to 32 MiB, once in an interval. The test is `b012_tar_returns_1.py`.

It is not helped for a larger or an older file, for an input, or in a rank that uses `fcntl` locks. To copy those would double the writing of every restart file that is rotated. It should take its files from `cutline files --settled`.

**Found by** the trial of real applications and tools, at 493d1ef.
