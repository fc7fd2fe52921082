# One undo log for all ranks

This log has since been [replaced](files-state-not-history.md).

## The problem
The prototypes kept a journal for each rank, and lost data as soon as two ranks wrote one file: undoing must follow the
order in which changes happened, across ranks.

## Options
Weighed on paper; the third was built.

1. **A log for each rank, merged by time.** No contention, but it is right only if clocks agree more closely than a message
   takes, and nothing would tell when they do not.
2. **First writer wins**: one file in the journal for each path or block, made with `O_EXCL`. It needs no order, but
   costs a file and two syncs for each record, and a renamed folder changes the meaning of every key under it.
3. **One log under one lock.** The order is simply the log's. Each process also reads what the others wrote, and so learns
   that a file was shorter at the cut, which spares parallel writers from copying holes.

The price of the third is that ranks take turns. The first version synced while it held the lock. With the disk shared with
other work, one sync took 7 ms (0.2 ms on a quiet disk), and tests that create a few files per step took minutes.
Creations and overwrites now sync after letting go, so ranks share their syncs. Renames and deletions still hold the lock,
because a record of a rename that then fails has to be taken back.

## Not waiting for the disk after a cut
The first write after a cut needs a record, at the very moment when the disk is busy with images. But a record of epoch `e`
is needed only by a restore of `e`, if the previous epoch has one for the same bytes, and `e` has not committed yet. So such
repeats are synced by the keeper before it seals, and it writes the likely ones ahead. With two ranks of 256 MB and a
snapshot every second, the slowest append to a log took 0.7 ms. An overwrite still has to wait the first time: 143 to 187 ms
at worst, once in a run. Overwriting preallocated room in place of appending to the log was measured and gained nothing
dependable (0.21 against 0.20 ms quiet, 10.6 against 7.4 and 1.8 against 3.3 ms busy).

## What went wrong
- Copying old bytes through a second descriptor dropped the program's `fcntl` locks, although that was known and the
  descriptor was kept open: moving it out of the program's range of numbers closes the original. It is now opened before the
  first lock. The test that holds a lock all along found it.
- A file that was deleted in one epoch and written to in the next came back wrong when a restore was followed by one that went
  further back. The random test found it, and also that a fresh table of stamps took the job's own older files for edits.
- It also found two races between ranks: `chmod` by name could strike a different file from the one whose mode had been recorded,
  and the tests hung twice, probably on a chain of links that another rank had closed into a loop; they have not since it was bounded.
- A machine that had been left out dropped its records on hearing of later commits, and with them the means of undoing its lost
  future. Found by reading, not by a test.

## A missing journal looked like an empty one
An independent check found doubled lines and exit code 0 in two ways: a machine rejoined with `--fresh`, and an allocation met an older
one's `--dir`. Both empty `--dir`, and that also deleted the journals of the job that it named, which was still alive. Now the old job is only noted, and
its journals go when the node finds itself in another job.

The deeper fault was that the restore found nothing to undo and said nothing. Now a piece names the shared journal, which must bear that
piece's mark, and every log leaves a mark outside its folder. A machine's own disk is harder, because a spare rightly has no journal.
Knowing the disk by its working folder's inode was rejected: machines cloned from one image, and a folder that was emptied, would have stopped
a good restore. The piece lists the inodes and times of birth of files that the job made instead.

## A hole is not always damage
A record after a flaw was taken for proof of damage, since a writer that dies can tear only the last one. A real power cut
showed otherwise: unsynced pages reach the disk in any order, and a good run was refused. Excusing every flaw that reads as
zeros would also excuse a block that the disk has lost. So each log begins with a mark of how far it has been synced. A flaw
before the mark is damage, and one beyond it is the end. The mark is written after the sync that it speaks of, so a power
cut can leave it one sync behind; only rot in just those records would then go unnoticed.

## Mappings
A store to a shared mapping cannot be seen, so writable ranges are copied at each cut, in the pause: 0.4 to 1.2 s for 256 MB.
Write protection with a fault handler would avoid that. It was not built, because a system call into a protected page fails
with `EFAULT`, and a thread that blocks `SIGSEGV` is killed; receiving a message straight into a mapped array would do either.
A long pause seemed better than a broken run.

## The cost on a quiet machine
The bar is that 1 GB of history takes at most 5% longer with the journal. At `c3df58d`
the median of four runs was 9.1 s with it (7.4 to 10.0) and 9.3 s without (9.0 to 9.8); at the baseline, 10.0 and 10.4 s.
So the bar is met, and the cost is smaller than the scatter. [baseline.md](baseline.md) lists every run.
An earlier trial at a load of 70 gave 4.68 s against 4.66 s, as medians of five runs that ranged from 4.1 to 7.9 s.

Three runs of `cutline bench files` at a9af7fc, on an idle machine with 32 cores and ext4, alternated with the first design, 653b2d1:

| Load | Goal | Measured | With the first design |
|---|---|---|---|
| The longest file call while snapshots are taken | 100 ms | 48 to 94 ms | 62 to 96 ms |
| A solver that writes many small files, against stock MPI | 1.15 times | 1.21 to 1.22 (**missed**) | 2.4 to 4.3 |
| Appending history, against stock MPI | 1.05 times | 1.02 to 1.04 | 1.00 to 1.02 |
| Creating, renaming and deleting, as a share of the stock rate | 20% | 41 to 45% | 4 to 7% |
| A restore after 10,000 temporary files | 1 s | 0.51 to 0.64 s | 14 to 18 s |

The fixes for wrong results have since taken much of that gain back; [files.md](../docs/reference/files.md#costs) has the current figures. Under `strace`, from 4b149fb3 to 3f4e48d8,
a small write went from 13 system calls to 21, a `close` from 12 to 18, a `rename` of a new file from 71 to 153, and its `unlink` from 25 to 73. What each fix costs by itself was not measured.

## A path is only true while the log is held
The first `make test` on a fresh Debian left a folder and a link behind after a rollback, in a test that had passed until
then. A rank worked out a name's absolute path before it took the log. If another rank moved or replaced a folder on the
way just then, the call changed one name and the record spoke of another. Six ranks that do nothing but shuffle folders
showed it in 6 runs of 6. Resolving the folder again once the log is held brought that down to 2 of 6. The rest was a
shortcut: a creation in a folder that cannot be written to is not recorded, and a folder that had just been moved counted
as one. With both cured, 60 runs of 60 passed. The cost is one `open` and one `readlink` each time that the log is taken
for a name; it was not measured.

## Power cuts, with the journal on another disk

A check from the documents alone cut the power under random file operations, and got wrong files with exit code 0. Our own
power cuts had all passed, because they kept journal and files on one ext4, whose single log made every earlier change
durable whenever a record was. There were two causes.

- Undoing takes it that every record but the last has happened. With the journal elsewhere, a whole series of renames could
  be lost while their records stayed, and old bytes were then put back into whichever file had the name.
- Files were synced by name before a commit. One that had been written through a name, and had then lost that name but kept
  another, was never synced.

| Option | Why not, or the cost |
|---|---|
| Undo by a file's identity instead of its name | A file that undoing has made anew has another identity |
| `syncfs` at every commit | Waits for everybody's writes to that disk, and does nothing for changes after the cut |
| **Sync the folder after each change of a name**, unless it shares ext4 or XFS with the journal | One more sync a call, in that layout only |
| **`syncfs` only when a written name with a twin was removed** | Rare; `Removed` records say whether there was one |

The new test then raised false alarms of an outside edit: its disk came back under another device number, which is part of
a file's identity. Asking about the identity in the record as well was a wrong guess, since a `Created` record has none.
The stamps now list their devices, and on any other the coarser rule for reboots applies.

## Emptying a large file
`O_TRUNC` of 256 MB took 1.17 to 1.21 s, because all of it went to the log; a plain run takes 0.11 to 0.14 s. Cloning extents needs XFS or
Btrfs. Copying in the background needs the old bytes to stay somewhere. So the old file is kept by a link and a new one renamed over it: 0.8 to
1.5 ms (three files each, ext4). That is only right if nobody else has it open, which a write lease proves on a machine's own kernel and nothing
proves across machines. A rank that opens it at that very moment is held up by the lease and then gets the *old* file, so every `open`
of a large file looks once more; the test of that race fails without it.

The first overwrite of a range still waits for a sync. The record has to be on the disk before the new bytes can be, and holding the
write back in memory would hide it from other ranks. We have no cure.

## The mark, on a network file system
The mark of how far a log is synced was written after each sync, and reached the server only when the lock had been let go; and every rank
wrote it into a new log at once. On MooseFS, tests then went for 30 to 90 s without a commit, and we first suspected that the agent starved
for the lock. Sampling the threads showed one rank in `fdatasync` of the log and all the others waiting for it. There the mark now stays blank.

## NFS
It could not be run. This kernel has no NFS client and loads no modules. A server in user space exists, but what is unproved is the
kernel client's caching and locking, which a FUSE client would not show any better than MooseFS does.

## A copy that never ended
`ftruncate` and a writable mapping copy the old bytes in slices, so that a cut need not wait. But a cut begins a new epoch, and with it the
copy. Emptying a sparse file of 4 GiB under a snapshot every 10 ms took 79 s and 282 commits, and ended only because one snapshot stalled. A file of
real bytes that takes longer than the interval would never have been emptied.

Truncating slice by slice would keep the progress, but shows other ranks sizes that the file never had, and does nothing for mappings or for a removal
across file systems. It was not built. Instead a
call gives way to one cut and then holds the next one up, which pauses nobody who is not changing files: 9 s and 3 commits. The call itself still
takes as long as the copy.

## Fortran's way to rewrite a file
With the default status gfortran opens the old file, writes the first record, and calls `ftruncate`. So the commonest way to write a restart file copied
the old one whole. It now gets what `O_TRUNC` had: a new file with the same first bytes takes the name, and also the program's descriptor, with its flags, offset
and, as far as this rank can see, inode number. The lease cannot see a duplicate, a child, a mapping or another thread's call on the same opening, so each of those is
looked for, and means a copy as before.

| Rewriting 256 MiB, four times each, on idle cores and a busy disk (ms) | Plain | Copying | Replacing |
|---|---|---|---|
| Opening, and the first record | 21-64 | 615-837 | 2.6-3.4 |
| The whole file | 111-185 | 705-932 | 91-118 |

It beats the plain run only because the old file is freed later, by the agent, at the next commit.
