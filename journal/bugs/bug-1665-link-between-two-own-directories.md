# B1665: A file that the job links between two own directories, and then writes, makes the next loss fatal (fixed)

**Found by** looking for the mistake of [B1663](bug-1663-failed-link-enters-a-second-journal.md) elsewhere.

**How it shows.** Two `--local` directories lie on one file system. The job makes a hard link from one into the other, and writes to the file. After a loss the file "is not as the job left it", and no machine can be used.

**Cause.** Each directory has its own journal, and one takes the writes that the other has recorded for a stranger's, as in [B1500](bug-1500-edge-of-a-travelling-tmpdir.md).

**Fix.** Such a link leaves a mark in both journals, and a write to that file is refused with 2 for as long as it has several names. The message names the cures: a copy in the link's place, or one `--local` above both.
A job that only links its inputs or finished outputs goes on as before.

**Not chosen.** The second journal could be told to leave the file alone. But its snapshot would still have the old bytes under the second name, and a spare would get two files that differ, with exit code 0.

**Cost.** Such a job used to finish if no machine was lost, and now has to start anew with the other option. The first write to a file in an interval takes one or two more calls.

**A move by link and unlink** still stopped the next restore, since the first journal took the writes under the second name for a stranger's. Such a file's bytes are now saved when it loses a name, as at a rename between two journals.
If the cut has come between the link and the unlink, the file must stay one, so a directory whose rollback finds an edit is tried again after the others. The case is `b1665_moved_file_is_written_before_a_commit.py`.

**Not chosen.** Refusing every such link is shorter, but would stop the jobs that only link their inputs or finished outputs.

**Left as it is.** If that cut comes while two files are moving in opposite directions, the restore stops with 65. Links from before the job are not known. The marks do not travel, and on a spare the two names are two files.

**Test.** `b1665_link_between_two_own_directories.py`, which also follows the cure.
