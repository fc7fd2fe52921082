# The undo journal, designed again: state instead of history

## The problem
The [first journal](files-undo-log.md) was one log for all ranks, under one lock, synced before each change. Trials by other people showed what
that costs. Every rank took the lock inside its pause, and 16 ranks on one network client hung. Creating a file took 290 µs instead of 11. Undoing
10,000 temporary files took 20 s. And since the log spoke of paths, a script that compressed a history file made the next loss fatal.

## Two mechanisms
1. **A log for each node,** which the agent syncs in groups. It keeps the order of changes, so its rollback is the old one. But a change still has to
   wait for a sync, shared or not, because appended bytes are not durable in order with anything. And as soon as two nodes touch one file or
   directory, their logs need a common order, which is a lock or a clock.
2. **State instead of history.** For each name, file and range, the first writer after the cut records what it was, by an atomic create. Order does not matter.

We timed the primitives on ext4, 3,000 of each (300 with a sync). The machine was busy, so these are rough.

| Primitive | Mean (µs) | Worst (µs) |
|---|---|---|
| Create and close an empty file, for comparison | 21 | 573 |
| Append 64 bytes to a log | 0.7 | 33 |
| The same, and `fdatasync` | 225 | 1,746 |
| Symbolic link of 40 bytes; of 100 bytes | 24; 33 | 588; 278 |
| Hard link | 15 | 78 |

A synced append costs ten creations, even with no images being written; the bar allows five for a whole call. A link costs about one, and needs no sync where
it matters: a file server commits it before it answers, and ext4 and XFS commit it in order with the change that follows. So the second mechanism
won, and the first was not built. The first journal's page had turned the second down because "a renamed folder changes the meaning of every key under it". Keys
made of the directory's identity and a name remove that objection.

A hard link to a fixed inode would be a cheaper record for "nothing was here", but could not carry an authentication code. It was not needed for the bars.

## Where the plan was wrong
- **"Nothing inside a new directory needs a record."** True for undoing, but then the job's files there cannot be told from an archiver's once a lost machine's
  unsynced notes are gone. Every name gets a record.
- **"The record in the next epoch is the marker."** It cannot be. A rank that has cut reads a file's size, a rank that has not appends and finds no record, and
  then the record appears with the old size. Hence claims, which come before the reading.
- **"A marker for each file."** Looking for one means resolving every part of every path, in each call. One marker for the epoch is a single `statx`, and
  cutting a little early is free. It is read by all ranks, but only between the announcement and the cut, and nobody waits on it. Claims decide the rare race.
- **"Judge writers by byte range."** Ranges are not enough: a write beyond the recorded size changes the size, which all writers share. But a write at an offset
  can be made twice. So a rank that was overtaken cuts while it is still in the call, and repeats the write only if it is restored. No range is compared at all.

## What the random tests found
- A file that was deleted before a snapshot, and written through an open descriptor after it, was not restored, having no name. A later rollback to an
  earlier snapshot then brought it back with those bytes. Its pin is now restored too.
- `rename("a", "a")` was noted as the deletion of `a`, which was therefore not synced before the commit. A power cut showed it.
- By reading, while looking for the first: a copy that has replaced a pin is right only together with the old bytes of all later epochs. A rollback now drops
  the copies that it outdates.

## What WRF and an archiver found
The rollback put the half-written file N back before it had removed file N+1, so the archiver took N for finished. New names now go first. And an archiver that was
still compressing the lost N deleted the restored one before the rank had opened it. Restored files are now pinned at once, and the job is restored again.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### State, not history

A record is a symbolic link whose name says what it is about, and whose target is the record, with an authentication code under the
job's key. A process reads the old state, creates the link, and only then makes its change. If the link exists, another process was first,
and its record stands. Creating a link is atomic on every file system, so ranks on any number of machines need no lock and no common log.

Records name files and directories by identity (inode number and generation), so they stay true whatever is renamed later. Each recorded
directory also says in which directory it lay. A rollback finds the directories by starting at the top and trying the names that the
records mention. A file system on which a new file could get a deleted one's identity is refused.

Old bytes go into a file that belongs to the process. The record that points there is the next in a numbered row for that 4 MiB of the file.
For each byte, the record with the lowest number was read before anybody wrote there.

A process checks the journal's directory at its first change in an epoch, and holds it open, so a record takes one call.

Each epoch has its own directory. A restore of snapshot 7 uses the earliest record from epoch 7 on. A commit removes the directories before
it, and an aborted snapshot removes nothing.

The one lock is for files on another file system than their journal. Those cannot be pinned, so a process copies a file before it deletes
it, and holds a lock on that one directory for the length of the call.

### Durability

A record must be durable no later than its change. A file server has made a new link durable by the time it answers. ext4 and XFS write
changes of names and sizes in order, so a record on the same disk needs no sync either. Elsewhere it is synced.

Overwritten bytes are synced first, since data is not written in order. The exception is a range that the same rank saved in the epoch
before, because that record serves every snapshot that has committed. Such repeats are synced by the checkpointer before its snapshot can commit,
and the checkpointer saves ahead the ranges that the rank is in the habit of overwriting.

What the job wrote before the cut is synced by the agent before the commit, and at the end of the job.

### The rollback

It first looks and decides, and stops before changing anything if a file could come out wrong. Then it moves the directories back, parents first;
removes the names that were not there; restores each file; and syncs once.

A file is repaired in place only if nobody else may hold it. If somebody has moved, edited or locked it, or a lost machine may have writes
to it in its cache, a new inode is built from the pin and the old bytes, and takes the name. The journal notes which inode has replaced which, so
that a later rollback to an earlier snapshot still finds it. The restored files are pinned again at once.

One node does all this, on up to 32 threads, each with its own timer for the lease and its own place in the gate. Within a step, files have no order. Only moves of directories,
logs that keep others' lines, and names at which another file is in the way are done one after the other. Each process's notes and receipts are read once.

A script may empty a file during its repair. So the rollback checks the length before each of its calls, and afterwards that the call has not
filled a gap with zeros. A record tells the next attempt how short this one may have left the file.

Every step can be repeated, by any node. The last one is a single mark that voids the records, including any that a frozen rank adds later.

### What the program is shown

An open file keeps its old inode number after a restore, since Fortran's runtime and HDF5 know it by that. So do the last 32 directories that the rank
has looked at, for Python's `rmtree`. Counts of links leave the pins out. A
directory's listing is read whole when it is begun, so a half-read one goes on in the same order on any disk. A private mapping goes on showing what the
job writes to its file; only the pages that the program has written to come from the image.
