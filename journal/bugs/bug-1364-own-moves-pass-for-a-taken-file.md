# B1364: A job's own new directory makes its old file pass for another program's (fixed)

**Found by** independent testing of jobs that are alone with their files, with a program that makes calls at random.

**How it showed.** At the seventh loss the run stopped with 65, and blamed another program for `p/c`. Nobody else had touched the files.

**Cause.** Redone work had removed the directory `p`, and made a new one. The next rollback took the new one for the snapshot's, and put the old files back into it. But it also took it for a directory that
the job had made and not filled yet, in which the names of the lost work are awaited. So the job's `symlink` at `p/c`, which had failed on its own old file before, now seemed to have met somebody's answer.

**Fix.** A directory that a rollback has put in another's place awaits only what that one did. It costs nothing.

**On the way.** The same calls by hand did not show it, since it takes two losses from one snapshot. Logging who notes a file as taken did.

**Test.** `a_new_directory_that_a_rollback_takes_for_the_snapshots_has_the_snapshots_files`.
