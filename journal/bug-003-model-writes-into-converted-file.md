# B3: The model wrote into a file that a script had converted

**How it showed.** `nccopy` began before a loss, and its `mv` came after the rollback. The model put its last records into the converted file, or, through
a symbolic link, into the archive's copy. It ended with 0, and neither version was left.

**Cause.** The watch asked only whether something had the name.

**Fix.** That of [B1](bug-001-archiver-takes-half-a-file.md): a mark knows which file is the job's. Any other is renamed to `NAME.set-aside-N-ID`, and the job's is put back.

**Test.** `a_converted_file_that_takes_the_name_is_set_aside`, in `late_archiver`.

**Cost.** As for B1.

**An edit in place** (`cat converted > hist.nc`) kept the inode, and was not seen either. Now the mark counts the job's writers, and has the size and time at which the last
has left the file. If those differ when the job next changes it, or at a snapshot, a restore follows. That sets the edited file aside, and builds the job's from a copy that
the last rollback has made. With no copy, as after a commit or for a large file, the run stops with 65, and the script's version is as it left it. Lines that are appended to a log
do not count, nor do edits of a file in which the lost work had met them too.

The tests are `an_edit_in_place_is_set_aside_by_another_restore_before_the_job_writes_or_commits` and the two after it, in `crates/files/tests/scripts`.
A `touch` counts as an edit.

**Left open.** An edit while the job has the file open for writing cannot be told from the job's own: that is B101. Nor is one seen in a file that the job has renamed since the restore.
Nor on a file system that may answer from a cache of its own, such as FUSE or SMB ([B480](bug-480-own-writes-pass-for-an-edit.md)).

A script that edits or touches the file during every repetition costs a restore and a set-aside version each time, until the run stops with 65 after sixteen.

`tests/known-issues/limits/b003_edit_in_place_is_not_seen.py` shows the edit of an open file, and with `renamed` that of a renamed one. It is expected to fail.
