# B2746: A rollback failed once with `EINVAL` from a sync (open)

**Found by** independent testing with random faults, on ext4 on a loop device, beside an archiver. It came in the resume after the command had been killed, without a power cut, on a heavily loaded machine.
The message was "cannot roll back JOURNAL: what was written could not be synced: Invalid argument". The next attempt worked, and the result was right. The message did not name what was being synced.

**What reading has shown.** The cause was not found. A sync gives that error for anything in `/proc`, and two ways lead there:

- The journal's links lead to `/proc/self/auxv`, and `disk::sync` follows links. But each of the rollback's callers seems to give it a directory, a log, a copy or a file of the job's.
- A rollback reaches its journal as `/proc/self/fd/N`. `nearest_directory` follows no link and passes over every error, so it ends at `/proc/self/fd` for a path that has no directory of its own below that.
  It is used for more than 512 paths at once, and for those that cannot be opened. No caller was found that gives it such a path, unless an `open` fails for a moment, as for want of descriptors.

The error now names the file or the directory, so the next case will tell.
