# B3662: A file from `O_TMPFILE` that a child had just named came back without its name (fixed)

**Found by** independent testing of a change that was never released.

**How it showed.** A rank with over 100 open files had a child give a name to such a file, and went on writing. After a restore the job ended with 0, and the file had only its first line.

**Cause.** To spare its peers a wait, the rank no longer searched for names just before its pause. The seal gives up a snapshot that has missed a name, but it does not look at a file that seems never to have had one.

**Fix.** That change was taken out.

**Left.** By reading, the same can happen in the release and today if the child makes the name between that search and the pause, which follows at once. That has not been seen.

**Test.** The case `quiet/b3662_linked_tmpfile_comes_back_detached.py`.
