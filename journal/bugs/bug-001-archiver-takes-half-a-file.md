# B1: An archiver took half a file after a rollback, and the rest was lost

**How it showed.** A script decided that a history file was finished, and took it after a rollback had cut it back. It copied the half and removed the
name. The model wrote the rest to a file without a name, and ended with 0. Beside `for f in $(ls hist.* | head -n -1); do gzip ...`, five runs of seven lost data.

**Cause.** The watch on such names was asked only when the job created one, and it kept no bytes. [B2](bug-002-history-lacks-its-start.md) and
[B3](bug-003-model-writes-into-converted-file.md) are other ways past it.

**Fix: keep the file.** cutline cannot see a read, so any taking of a file that is made again may have left a short copy. The rollback marks each path
that the lost work wrote. The journal pins the job's file there, and replaces the pin by a copy when the file is finished, so that `gzip` accepts it.

- *Taken unfinished:* the rank that next names, cuts or closes it links it back. No restore is needed, and commits do not matter.
- *Taken finished:* it comes back as `NAME.made-again-N`.

What was tried first, and was wrong:

- *Always giving the name back.* A script that packs a month when its last day appears was set off again, and overwrote its archive.
- *Bringing the file back at once.* It landed in the directory in the middle of the script's `rm -r`, which failed. It now waits for a minute, or
  at the job's end until the directory is quiet.
- *Telling by the size that a file is finished.* Some have their full length from the start, and compressed ones come out a few bytes shorter. A file that
  is taken for unfinished too long is given back to a model that meant to begin a new one. So the notes count closes.
- *Timing the watch in the agent's memory.* With a loss every half hour no mark would ever have expired. The times are in the journal.

**Tests.** `late_archiver`; three of `outsiders`, which asserted a further restore or a stop, and now assert neither; the unit tests of `undo/src/watch`.

**Cost.** Each file that is made again is copied once, in its `close` if it is small, and the copy stays for an hour. Each restore prints a list of
those files. Beside an archiver that does not use `--settled`, a loss leaves one `.made-again-N` for each of them, nearly always needlessly.

## A short copy whose original is removed after the job's end
The script copies the half-made file, the job finishes it and exits, and then the script removes it. No process of ours is left to see the removal, so while the
half-made file is visible, only a copy that stays for good can help. To leave one after every loss would litter every run, script or no script.

**Fix, where the disk can tell.** The job's descriptors for such a file, and ours, get `O_NOATIME`, so its time of access moves only if another program reads it.
If it has moved before the file is finished, and the job does not go on with the file, a spare copy stays as `NAME.made-again-N` when the job or the watch ends. Under `relatime`
the first read always moves it, since the pin has just changed the file. The tests are the first two in `crates/node/files/tests/scripts`.

**Fix, where it cannot.** An NFS server moves the time for the job's reads too, and a client's cache hides a script's. So on a file server, and with `noatime`, each file that is
still watched at the job's end is copied to `nodes/NODE/set-aside/made-again/` in `--dir`, with one warning. The job's own directories stay as in a plain run. The job's end waits for that, up to
4 GiB a node. The test is `where_no_reader_can_be_seen_the_node_keeps_a_spare_copy_in_its_own_directory`.

## Left open
- On a file server: a script that takes over an hour between copying and removing, files beyond those 4 GiB or a quarter of the free room, and a `--dir` that is wiped with the allocation.
- A script that reads with `O_NOATIME` or `cp --reflink` on a disk that shows other reads.
  `limits/b001_unseen_reader_outlasts_the_job.py` shows it. A file that is executable, has several names or was renamed is not judged by its time either.
  Nor is one that another program had open at the restore: that program keeps the finished version, and a viewer must not litter the run. A second script could still copy half.
- A name at which the lost work has made several files is not watched.
- What the journal keeps on a machine's own disk is lost with that machine.

## Hidden names: tried, and not kept
If outsiders never saw a file go back, no copy could be short and nothing would be shown twice. That would mend the rest of this bug, [B4](bug-004-directory-archived-twice.md) and
[B138](bug-138-answer-to-a-repeated-request.md). A first version was built, in under 200 lines:

1. For each file that the lost work had closed, the rollback put the snapshot's version at `.cutline.again.NAME` in the same directory, and the lost work's version back in view.
   A name that a script had taken stayed empty. Logs that had been reopened were left as they are today.
2. A rank translated the path in each call, and the names in its listings, for as long as the hidden name had a mark. The journal and the snapshots knew only the hidden name, so nothing needed the reverse.
3. At the close that caught up, the rank renamed its file over the one in view, as a change of the job's own. If a script had taken that, the file stayed hidden until the job began
   another of its name, or became `NAME.made-again-N` at the end.

**What it mended.** The script that outlasts the job got a whole copy, `directory_archived_twice.py files` held, and so did B138's reproducer. The packer was not set off again.

**What it broke.** Two programs that work today:

- *A wrong result with exit code 0, and no script.* A model that reads `hist` through a symbolic link got the version in view, which is its own future. Hard links, `exec` and programs under `--exclude` pass
  the translation by in the same way. The last cannot be mended, since we see none of their calls.
- *A hang.* A model that waits for a script to remove its request waited for ever, since the script never saw it. To remove it for the script, we would have to know when. The notes do not say
  whether the job had waited for that, or had read the file back first.

And 36 of the 121 tests in `rollback`, `late_archiver` and `outsiders` failed. The other file tests were not run.

- Many demand that a rollback is seen to put the tree back, or that a file which a script has taken is made again under its name, as [files.md](../../docs/reference/files.md#other-people-and-their-scripts) promises. No design that hides can pass them.
- Others met faults of this version. Hiding was no step of the journal's, so a rollback that was repeated or went further back failed on its own leavings. A script that took a file
  during the repeated work left the job's without a name, and one file ended as `#4` for `#1234`.

The second kind can be mended with time. But the design would put every restore at risk of a wrong answer, to help scripts for which `cutline files --settled` is safe already.
It also hands a script the lost work's version for good, which is not the run's if the model is not deterministic.

**What was left open, since.** Every file that is made again is now copied out, whatever its time of access, and the hour and the limits are gone: see [kept-files.md](../kept-files.md).

**Found by** the review of the rollback beside other programs, at 493d1ef.

**Since then,** the repairs while the job runs, and the copies beside its files, [have gone](../pruning.md).
