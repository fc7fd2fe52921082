# B80: A full archive left a finished job unfinished, or blocked restores

**How it showed.** If the archive was full at the job's end, it went on saying that the job was unfinished. Once a job had gone back with `--from`, every later restore waited for a full archive, without a word.

**The cause.** Both needed a new note in the archive, and a note takes room.

**The fix.** A job that has ended with 0 makes room by removing its own pieces, which would go a moment later anyway. If the note still cannot be written, the exit code goes into the name of an empty file, which readers add to the last note. The coordinator waits up to `--rank-timeout` for a slow archive, and then warns.

A restore waits for a note only until the job has committed after going back. That wait is needed, since the archive may offer a commit that the files are about to be undone past. It is now a `restore_refused` with its reason, and `--wait` bounds it.

**The tests.** `an_archive_that_is_full_at_the_end_still_learns_of_it` and `a_full_archive_holds_up_no_restore_of_a_job_that_has_once_gone_back` in `storage/archive.rs`.

**On own disks.** That name could not say where the job had left files, so it was not made, and it needed an inode. With no snapshot in the archive, the next
allocation ran the job again, even with `--once`, and doubled what it appends. Three things mend that.

- The end now goes into the name of the last note, by a rename, which takes neither a block nor an inode. The name has the run's number and one block that has left
  files. So the next segment waits for a machine of this run, and each of those knows the rest. Room that is reserved at the start was not chosen: ZFS and Btrfs do not overwrite in place.
- A job that could never write a note leaves an empty file with its command's hash and its code, which `--once` reads.
- An archive that hangs, or is put back, learns nothing at all. So the note that a run leaves with each own directory now names its job, and a coordinator that
  finds its own job there stops with 65 instead of starting it. A command that has the end in its `--dir` tells the archive.

With an archive that takes not even an empty file, a new job with `--once` is refused at the start. The tests follow `appender` in `storage/archive.rs`.

**Found by** the review of commits, at 493d1ef.
