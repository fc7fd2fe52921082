# Telling the job's bytes from other people's

## The problem
The first journal stamped each file with the time of the job's last write, and stopped if it found a newer one. So it missed the lines that another job
had appended in between, and deleted them. It stopped for a mere `touch`. And its advice, to delete the stamps, had old bytes written into a converted file.

## What was weighed
- **Hashing what the job writes** would be exact, but costs a pass over every byte.
- **Syncing a note before each write** would be exact through power cuts, at 225 µs a write.
- **Unsynced notes, rewritten in place,** were built. A note before each append says that so many bytes are on their way, and one after it says where they
  landed. So a process that is killed in a write still accounts for it. For all other files, the size and time at the close are enough.

Notes can be lost: with a client's cache, or in a power cut. Taking all that is unexplained for somebody else's would then keep the job's own lines twice, which is a
wrong answer. Setting it aside would leave debris after every ordinary loss. So doubt needs evidence. A file counts as the job's own if the job still had it open, or if it was
written within two minutes of a power cut. `docs/reference/files.md` lists what that gives up. A power cut is recognised by the boot's identity and that of the mount.

## `gzip` refuses a file with two links
The pin is a hard link, and `gzip hist.nc` right after the close is the commonest post-processing there is. Three ways out were weighed. A descriptor held by the agent dies with
its machine. A synced copy at the close waits behind the images. An unsynced copy with a checksum was built: it is needed only if somebody takes the file away, and is lost only if the power
goes too, which the checksum shows. It is made in the call, so it is limited to 32 MiB, or 8 on a file server. Larger files keep their link until the next commit. Copying those
in the background would double the writing of every history file that straddles a snapshot, to spare a `-f`; it was not built.

## Two jobs, one log
An independent check found that offsets are not enough. Job A's rollback takes A's lines out of the log, which moves B's; B's rollback then removed the wrong bytes, with exit code 0.
So each run of appended bytes is now noted with a digest of its first 1,000, and is searched for if it is not in its place.

## A long outage
The time of a power cut is the journal's last heartbeat. The rollback itself renewed that before it read it, and every test restarted within the two minutes. Only real machines that
stayed off for 140 s showed the wrong answers that followed.

## No waivers
Each way to "go on anyway" ended in a wrong file with exit code 0, so all were removed.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### Whose bytes are they?

Each process also keeps private *notes*: which files it has created, the size and time at which it found and left each, and where its appends
landed. They are not synced on a local disk. On a file server they are sent when a file is first written and when it is closed,
and after an append if there is time to spare, with a promise that no other will come unnoted.

A run of appended bytes is noted with a digest of its start. Another job's rollback takes its own lines out of a shared log and so moves ours,
and the digest finds them again. Two such rollbacks take turns, by a lock on the log's directory.

The notes decide whether a file is set aside whole, or keeps others' lines. No byte is destroyed on their word: that takes a receipt.
A closed file that differs from how the job left it has been edited. Bytes in a log
that no process has appended are somebody else's. The notes also tell the agent what to sync. A note that does not fit on the disk
after its append is written before the next append. A file's disk may lose its power without the journal's, so each incarnation notes what was mounted.

### What cannot be told from the job's own work

The job's own files come out right in each of these cases, but a rollback takes out what somebody else has written into one of them. It first copies all bytes that no
receipt proves to be the job's, and a warning names the copy.
- They write into a file, other than by appending to a log, while the job still has it open.
- On a network file system, they append to a log after a burst of the job's lines, or one that it wrote during a snapshot, while the job holds it open.
- They write into a file of the job's in the two minutes before or after a power cut of the machine whose disk holds the journal.
  If it is a log to which one process of the job appends, and the notes that have survived show that somebody else does too, all the bytes that they
  do not explain go to `NAME.set-aside-N`. The log is then as it was at the snapshot.
  If only the file's own disk has lost its power, this holds just for an edit that does not lengthen the file.
