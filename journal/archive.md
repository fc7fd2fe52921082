# The archive, and going back

## The problem
A three-week run is dozens of batch allocations, each on other machines with empty disks and a new, empty ledger.
Snapshots must reach shared storage without slowing commits, and the next allocation must find the job there.

## What goes there
An ordinary store for each block, filled by the same verified, incremental copy that nodes use between them. A
format of its own was considered and not built: it would have needed its own deduplication, checks and collection.

## Who says what the archive holds
The ledger dies with its allocation, so the coordinator's node also writes each record into the archive, as a
*note*. That gives the new allocation three things at once: the archived commit, the job's identity and history,
and the knowledge that a newer commit existed, which is what lets it refuse a stale archive.

One file renamed into place would let a coordinator that was frozen overwrite its successor's note. Notes are
therefore named by term and sequence, and the highest wins. A damaged highest note is refused, not skipped: the
job's files may already have been undone past the commit that a lower one names.

## Undo records must last as long
Going back to a commit needs every undo record since. So the journal is trimmed only to the oldest commit that is
kept or that the archive's note names. With local nodes it moves to the working folder, since `--dir` does not outlive
the allocation. (It first went into the archive, until a newcomer filled that and saw the model stand still.) The order matters in the other direction too, and was first missed: before files are undone past
a commit that the archive still offers, the archive must have been told.

## `--from` stays on the command line
A replacement machine runs the same command, and so does a requeued job. If each applied the flag, a week's work
would be thrown away at the next restart. The record remembers which snapshot the job last went back to.

## What an independent check then found
Each ended with exit code 0 and wrong files, or never ended.

- **The same archive in two allocations at once**, as after a double `sbatch`. The second rolled back the first's
  files under it. The coordinator now renews its note every two seconds, and a run that is about to found a ledger
  on an archive that was not suspended first watches it for ten. A run that finds a later allocation's note stops.
  Doing that when the note was written came too late: a group that had been frozen got one more write into the
  files on thawing. Now the look comes before the ledger is asked, and so before any lease is renewed.
- **An allocation with one machine of the last.** Its etcd member waited for the others for ever. After a suspension
  that is wholly archived, every machine now gives up its share of the old ledger, and keeps only its pieces.
- **A full archive could not even take the note** that says that it is behind, so the next allocation lost work
  without a word. A name needs no block, so the number goes into one. `suspend` now also fails aloud.
- **A new allocation with no archive** started from the beginning and appended to the unfinished run's files. A warning
  was not enough, since the exit code was still 0. Refusing whenever another job's journal lies in the working folder
  would forbid two jobs in one folder, so nodes sign the journal with their command, and only the same one is refused.
- Clearing a superseded `--dir` as `--fresh` does also removed the live job's undo records.

## A different number of machines
Blocks are fixed for a job's life. With fewer machines some take two blocks, and with more the rest are spares.
Dealing the ranks anew would balance better, and images are already separate parts, but the files that travel
with a block would have to be split by rank. Not done; the coordinator says how the ranks lie instead.

Trying 3, 2, 1 and 4 machines under Slurm showed that one machine is special: local nodes keep their undo records
elsewhere, so the job did not find its own. Where they lie is now part of the job's shape, fixed when it begins.

## Numbers that the archive never heard of
A note is written after its snapshot has started, and a full or hanging archive takes none, so a new allocation could
use a number again. Making each snapshot wait for its note would let shared storage hold up commits. Instead numbers
leap by a thousand, unless the last note is a suspension's. Only an archive that takes not even a file's name for a
thousand snapshots, or for the whole of a resumption on the same machines, can still hide one.

## Full, and half written
Tests on a small tmpfs, and with a job killed between a piece's first byte and its index, found the last whole snapshot
unharmed each time. They did find two bad messages. `cutline suspend` reported plain success when the archive had missed
the snapshot, as told above. `verify` on an archive with no snapshot yet spoke of a "snapshot 0".
