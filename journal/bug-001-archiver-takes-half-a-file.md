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
the first read always moves it, since the pin has just changed the file. The tests are the first two in `crates/files/tests/scripts`.

## Left open
- The same script on a file server, with `noatime`, or with `cp --reflink`. An NFS server moves the time for the job's reads too, and a client's cache hides a script's.
  `limits/b001_unseen_reader_outlasts_the_job.py` shows it. A file that is executable, has several names or was renamed is not judged by its time either.
- A name at which the lost work has made several files is not watched.
- What the journal keeps on a machine's own disk is lost with that machine.

### A design for hidden names (not built)
Outsiders should never see a file go back. Then no copy can be short, nothing is shown twice, and the rest of [B4](bug-004-directory-archived-twice.md) goes too.

1. The rollback leaves each file that the lost work had closed, and each new name, as it is. It builds the snapshot's version in `.cutline-JOB/again/`, on the
   same file system, and records the path, the closes and the length. The marks have all three already.
2. A rank translates a marked path to the hidden one, where `rank/watched.rs` mends it today. A name that the job has not created yet must look absent, in
   listings too. Whatever takes a path from `/proc/self/fd` (notes, images, the lists of outputs, what travels) needs the reverse.
3. When the file has caught up: if the visible one is still there and untouched, rename the hidden one over it. If a script has taken it, it had it whole,
   so drop the hidden one once the job no longer reads it. A trigger such as `jan.done` is then never shown a second time.
4. Whatever has not caught up is published when the job renames it or its directory, when the watch expires, and at the end.

The hard parts: a commit in between must hold both versions; a model that is not deterministic leaves the script with the lost work's version; a model that waits
for a script's answer needs its request shown again; a file that was open at the loss has to grow in view; and programs under `--exclude` see no translation.
