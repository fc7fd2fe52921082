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
