# B1665: A file that the job links between two own directories, and then writes, makes the next loss fatal (open)

**Found by** looking for the mistake of [B1663](bug-1663-failed-link-enters-a-second-journal.md) elsewhere.

**How it shows.** Two `--local` directories lie on one file system. The job makes a hard link from one into the other, and writes to the file. After a loss the file "is not as the job left it", and no machine can be used.

**Cause.** Each directory has its own journal, and one takes the writes that the other has recorded for a stranger's, as in [B1500](bug-1500-edge-of-a-travelling-tmpdir.md).

**Left open.** No fix has been built. Refusing the link would break jobs that only link their inputs, which work today. Name a directory above both with `--local`.
The case is `b1665_link_between_two_own_directories.py`.
