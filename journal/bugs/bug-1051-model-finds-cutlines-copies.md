# B1051: The model finds cutline's copies among its files (fixed)

**Found by** the trace of [B1050](bug-1050-own-truncation-passes-for-a-read.md), and shown by independent testing of the known bugs.

**How it showed.** A model adds up all `hist.*` at its end. After a loss, a `cat` of a file that was being made again left `hist.1.made-again-2`, and a `touch` left `hist.1.set-aside-2`.
The model counted that file too, and ended with 0 and a sum of 16 for 10.

**Cause.** Listings left out only the journal, `--dir` and the archive.

**Fix.** Each such name is listed in the journal's `asides/` before it is given, and the job's listings leave out what is listed there. A file of the user's that only has such a name is shown.
A hidden file would make the job's `rm -r` fail at the `rmdir`. So if a directory that the job removes or replaces holds nothing else, those files move into the one above, and a warning names them.

**Not chosen.** Moving them to the kept files would also hide them from scripts. But what is set aside is somebody else's file or directory, of any size, the kept files may be on another disk, and users' scripts look for these names.

**Cost.** Two syncs for each such file, and a look into the journal for each such name in a listing.

**Left as it is.** Other programs, and a later job in the same directory, see these files. Each has a warning that names it.

**Test.** `the_job_does_not_meet_the_copies_that_a_restore_leaves_for_the_user`.
