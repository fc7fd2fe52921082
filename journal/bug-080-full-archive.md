# B80: A full archive left a finished job unfinished, or blocked restores

**How it showed.** If the archive was full at the job's end, it went on saying that the job was unfinished. Once a job had gone back with `--from`, every later restore waited for a full archive, without a word.

**The cause.** Both needed a new note in the archive, and a note takes room.

**The fix.** A job that has ended with 0 makes room by removing its own pieces, which would go a moment later anyway. If the note still cannot be written, the exit code goes into the name of an empty file, which readers add to the last note. The coordinator waits up to `--rank-timeout` for a slow archive, and then warns.

A restore waits for a note only until the job has committed after going back. That wait is needed, since the archive may offer a commit that the files are about to be undone past. It is now a `restore_refused` with its reason, and `--wait` bounds it.

**The tests.** `an_archive_that_is_full_at_the_end_still_learns_of_it` and `a_full_archive_holds_up_no_restore_of_a_job_that_has_once_gone_back` in `storage/archive.rs`.

**What it does not cover.** A name cannot say on which machines' own disks the job has left files, and the next segment must not guess. So if there are such files, and removing the pieces has made no room, the end is not noted, and the next allocation stops with 65 as before.

If no snapshot has reached the archive, there is no stop: the next allocation runs the job again from the beginning, even with `--once`, doubles what it appends, and ends with 0.
`tests/known-issues/limits/b080_full_archive_misses_the_end_on_own_disks.py` shows that, and is expected to fail.
