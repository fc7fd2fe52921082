# B902: On tmpfs, a restore can take a file that only the job has changed for an edited input (open)

**How it shows.** With `$TMPDIR` on a tmpfs, `files_at_random::with_the_journal_on_another_file_system` stops in about one run of three: the job had a file "open at the snapshot,
and that file has been edited since". It is always the same file, and no other program has touched it. The code from before B860 and B863 does the same. It has not been seen on a disk.

**Cause.** Not known. A write through a mapping need not move a file's time on tmpfs, so an old hash may pass for the file's. A small program that does just that was not stopped.

**Left open.** It was found at the very end, and has no case of its own. Keep the working directory on a disk.

**Found by** a developer, who ran the tests in memory.
