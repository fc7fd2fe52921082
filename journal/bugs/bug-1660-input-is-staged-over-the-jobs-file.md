# B1660: An input that is staged again takes the place of what the job had made of it (fixed, or a stop with a cure)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md), as a lead.

**How it showed.** A script copies a file into `$TMPDIR` before each command, and the model appends to it. If the directory had outlasted the first command, the resumed job went on with the fresh copy, and ended wrongly with 0.

**Cause.** In a directory that holds a block's files, whatever somebody has put in the place of a finished one stayed. In a new directory the snapshot's file wins.

**Fix.** A file that has the very bytes that it had before the job comes from the snapshot, unless a script has asked `confirm` or `files --settled`.
Any other change between two commands stops the run when the file is used, as in [B1571](bug-1571-cleaned-tmpdir-is-not-refilled.md).

**Cost.** A new command reads each such file whose size or time has changed. A script that converts the job's files in `$TMPDIR` between two commands needs `--resume` if the model uses them again.

**With neither an archive nor a batch system** the directory did not travel at first, and such a run stopped. It now [always travels](bug-1168-temporary-files-stay-behind.md), so `b1660_input_is_staged_again_without_an_archive.py` goes on.

**Test.** `an_input_that_is_staged_again_does_not_take_the_place_of_what_the_job_has_made_of_it`.
