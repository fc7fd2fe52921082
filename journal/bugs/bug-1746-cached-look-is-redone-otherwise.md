# B1746: A `stat` that a network client has answered from its cache is redone with another answer

**Who found it.** Independent testing on real NFS, which compared redone work with lost work.

**How it showed.** A script on another machine changed or removed a file that the model had just looked at. The next look got the old size, and its repetition a later one. The job returned 0.

**Cause.** The note is made from a second look, which asks the server.

**Fix.** On a file server, the program's call is made again whenever that look finds a version that it has not yet noted. A removal is covered by [B1741](bug-1741-look-during-a-removal-has-no-note.md).

**Cost, counted and not timed.** On a file server, one more request for the first look at each version of a file in an epoch, and for each look at a directory or through a link.

**Test.** `fixed/b1746_cached_look_is_redone_otherwise.py`, on FUSE. The first case has not been run again on NFS.
