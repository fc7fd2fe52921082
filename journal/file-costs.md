# What file calls cost, from release to release

These measurements stood in the manual until the release 6651ccef. [Performance](../docs/reference/performance.md) has the current ones.

    cargo build --release --workspace
    scripts/costs/measure.py target/release/cutline     # under two minutes, on the file system that holds $TMPDIR

The figures are medians, with the range, of three runs of each of two builds, which took turns. "Now" is b8915336. The machine was an idle
virtual one, with 32 AMD EPYC cores and ext4. The loads that write files left the same bytes as under plain `mpirun`. No network file system was measured.

The first table has the loads of `cutline bench files`, with `--state 64M --repeats 1`.

| `cutline bench files` | Goal | 882756b8 | 449a5000 |
|---|---|---|---|
| The longest file call while snapshots are taken, ms | 100 | 63 (32-97) | 64 (61-115), **missed once** |
| A solver that writes many small files, time over stock MPI's | 1.15 | 3.07 (2.93-3.08) | 3.81 (3.30-4.05), **missed** |
| Appending history, time over stock MPI's | 1.05 | 1.07 (1.06-1.07) | 1.08 (1.08-1.08), **missed** |
| Creating, renaming and deleting, % of the stock rate | 20 | 8.4 (8.1-8.6) | 7.4 (7.3-8.0), **missed** |
| A restore after 10,000 temporary files, s | 1 | 4.48 (4.47-4.61) | 5.11 (4.86-5.65), **missed** |
| A restore after none, s | | 0.25 (0.21-0.33) | 0.31 (0.25-0.32) |

In the next, one rank with `--interval off` makes each call 1,000 to 200,000 times. Unlike in the release, a write logs a receipt and
marks the gate, and a change of a name notes its paths and that the job itself has made it.

| One call, µs | Plain `mpirun` | 4b149fb3 | Now |
|---|---|---|---|
| Append 80 bytes | 1.08 (1.06-1.32) | 8.9 (8.0-11.0) | 18 (18-26) |
| Write 80 bytes | 1.08 (1.05-1.17) | 6.2 (5.1-6.3) | 14 (14-20) |
| Write 8 KiB | 5.1 (4.9-5.2) | 9.5 (9.1-12.3) | 20 (20-21) |
| Write 1 MiB | 226 (223-252) | 237 (226-341) | 408 (407-413) |
| Rewrite 4 bytes of a header | 0.99 (0.97-1.15) | 4.7 (4.7-6.6) | 16 (16-16) |
| Create, write 4 KiB and close | 30 (29-39) | 234 (233-248) | 312 (307-321) |
| `rename` | 18 (18-21) | 165 (161-191) | 372 (366-498) |
| `unlink` | 14 (13-15) | 53 (53-54) | 174 (172-176) |
| First `stat` of a new file | 1.58 (1.55-1.63) | 63 (50-66) | 54 (54-55) |
| `stat` of an absent name | 5.3 (5.2-5.5) | 38 (32-39) | 45 (44-46) |
| Open, read and close a 4 KiB input for the first time | 6.7 (6.1-7.5) | 355 (354-370) | 244 (236-256) |
| Write and read a byte on a pipe | 0.93 (0.91-0.96) | 1.33 (1.26-1.46) | 1.29 (1.27-1.30) |
| `MPI_Iprobe` that finds nothing | 0.044 (0.043-0.048) | 0.17 (0.16-0.17) | 0.15 (0.14-0.16) |

Eight ranks on two nodes write 400 files of uneven sizes, 4 MB or 1 GB in all, while one snapshot follows another. They write 400 more, a node is killed, and they write
those again. The next commit is asked for at once. The restore is from `restore_started` to `restore_finished`, and the pause is the highest `pause_ms_max` of all these snapshots.

| Eight ranks' history files, ms | 4b149fb3 | Now |
|---|---|---|
| 4 MB: the worst pause | 36 (21-40) | 37 (31-37) |
| 4 MB: the restore | 565 (425-594) | 572 (552-707) |
| 4 MB: the next commit | 990 (890-1,033) | 1,786 (1,771-1,952) |
| 1 GB: writing it | 235 (200-836) | 313 (305-315) |
| 1 GB: the worst pause | 20 (15-39) | 26 (19-27) |
| 1 GB: the restore | 654 (567-710) | 970 (836-1,042) |
| 1 GB: writing it again | 1,088 (939-2,147) | 979 (922-1,045) |
| 1 GB: the next commit | 1,545 (1,497-1,729) | 3,900 (3,460-5,127) |

Every command hashes its runtime, which shows in `status`. The commands from there on act on the job of 4 MB. Within a run, `status` is the median of nine calls, and
`run`, `snapshot` and `confirm` are medians of three.

| Commands, ms | Plain `mpirun` | 4b149fb3 | Now |
|---|---|---|---|
| `import numpy` from a `PYTHONPATH` directory | 91 (67-112) | 228 (225-284) | 212 (185-254) |
| `run -n 1 true` | 83 (81-109) | 545 (502-608) | 300 (266-597) |
| `status` | | 4.2 (2.9-5.2) | 23 (21-26) |
| `snapshot` | | 212 (212-213) | 229 (228-236) |
| `confirm --now` | | | 226 (225-233) |
| A resume, until the restore has finished | | 489 (488-491) | 508 (492-516) |
| The same through a handover | | | 602 (544-637) |

The figures for messages scatter more than the two builds differ.

| `cutline bench messages`, over stock MPI's | 4b149fb3 | Now |
|---|---|---|
| Latency, shared memory | 1.77 (1.41-2.23) | 2.08 (1.05-2.27) |
| Rate, shared memory | 0.47 (0.28-0.53) | 0.45 (0.42-0.59) |
| Bandwidth, shared memory | 2.02 (0.74-2.12) | 1.32 (1.31-2.10) |
| Latency, TCP | 1.01 (0.76-1.23) | 0.88 (0.86-1.00) |
| Rate, TCP | 7.4 (6.4-9.2) | 7.3 (5.5-8.3) |
| Bandwidth, TCP | 0.98 (0.64-1.23) | 1.01 (0.68-1.23) |

## What the fixes between 882756b8 and 6651ccef added

Together the fixes make a solver that writes many small files about a quarter slower than under 882756b8; see the figures. The single costs below were counted, and not timed. Each bug's page in the journal has more.

| Where | More work |
|---|---|
| File calls | About six calls at the first look at a path in an epoch, a `stat` for each creation, a record for each older file that is changed, an `lseek` for each `read`, an open for each `link`, a `getpid` for each descriptor that comes or goes, the interception of `statfs` and of reading attributes, and a read in `/proc` at each close once anything has been locked |
| Threads | Two of one rank no longer write at the same time, unless they give offsets or append |
| Reads | A `statx` for each, and a hash of the bytes if the file has changed while open. Importing numpy, pandas and xarray took 2.9 s for 2.3 s of processor time, in one run of a debug build |
| A rollback | The lost work's bytes are read once more. On NFS and FUSE, old bytes are read with `O_DIRECT` |
| After a loss | Two directories and one more reading for each log of reads; a copy of each small file behind which a delivery is waiting; two syncs for each commit that `confirm` or `--settled` tells of |
| Each snapshot | A `stat` of each output that is still there, until a script asks `confirm` or `--settled`; a small synced file; with an archive, a `stat` of each kept file and a read of the runtime |
| A restore | A link for each restored file; on FUSE, two round trips for each changed name. Going back reads the snapshot once more |
| The network | Eight probes of 256 KB for each reading after a slow one; keepalives on the connections for output |
| Each command under Slurm | One more short step, and one or two questions to Slurm |
| Syncs, for each rank | Up to 24 after a cut, and then one in 5 s, for its listings, and as many for its own files that it reads back. One at its first listing of each directory, and at the first close of an older file in an interval |
| Syncs, for each commit | Two under Slurm, and two for a job with files in a `$TMPDIR` that stays |

## Counting what each call does

**The problem.** After the release, [links were spelt out](bugs/bug-984-tidying-harms-the-journal.md) and [files were sealed](seals.md), and neither was timed. One rank with `--interval off`
made each call on new files under `strace -ff`, on an ext4 that has no journal and is mounted with `discard`. The table has the least count of 12 to 300 rounds, without the debug build's check before each `close`.
The machine was overloaded, so none of the steps has been timed here.

| System calls, the program's own included | Before | Step 1 | Step 2 | The fewest that we can see |
|---|---|---|---|---|
| Create, write and close | 203 | 184 | 178 | 15: the gate and timer (5), the call (3), a record, the identity (2), the seal and notes (4) |
| `rename` to a free name | 252 | 225 | 203 | 10 |
| `unlink` | 142 | 122 | 112 | 9 |
| `mkdir` | 95 | 82 | 76 | 9 |
| Append | 35 | 35 | 35 | 6, or 1 under a standing claim |

| Blocks that records take; of those, freed within a call | Before | Step 2 |
|---|---|---|
| Create, or `mkdir` | 4; 1 | 2; 0 |
| `rename` | 8; 3 | 4; 0 |
| `unlink` | 3; 2 | 1; 0 |

An idle open log costs its rank about 360 calls on the shared disk for each snapshot, with five new links and six new directories. **That is unchanged.**
The test `call_costs` fails if the counts in the tables grow.

**A wrong guess.** We expected the checks of the journal's directories to lead, since they are six calls for each record. But half of the traced time was in the seven `unlink`s of each round. Outside cutline, under the same load,
making a link took 45 µs without a block and 53 with one. Removing it took 14 and 1,570, because this disk discards each freed block before the call returns. A commit and the job's end pay that for every block that stays.

**Step 1** removed repeated questions. Each turn on a name read the boot's identity and checked the directory of its lock file. A long record was read three times, with growing buffers.

**Step 2: bundles** (`undo/src/bundles.rs`). A call knows most of its records when it makes the first, so that link holds them all, each signed for its own key. The others are short links to it, and `changing` becomes `left` by a rename.
A record that turns out otherwise is stored as before, and so is any for which a full disk has no block. Readers therefore meet the same records in the same order, and no rule about outsiders has changed. Only `name` and `placed` are
led to, because nothing removes them while the job runs. Bundles are made only on ext4: XFS allows no link that long, and no file server was tried.

| Other ways to save the block | Why not |
|---|---|
| Hard links to the bundle, which save the inodes too | After a `chmod -R g+w`, a directory with a hard link is no longer trusted. |
| Bare short links, as in the release | `find -xtype l -delete` takes them. |
| A second name for each record | It holds 43 bytes, and most records have 50 to 80. A chain would take eleven inodes for each new file. |
| An extended attribute of an empty file | An inode holds about 60 bytes, and making one whole takes five calls. |

**The design that could reach the goals** has not been built, and its figures are guesses.

1. *A new directory covers all that the job makes in it in that epoch.* Its maker keeps it open, with its identity and path, and makes one record. Names in it get no `name`, `changing`, `placed` or `left`, but a line in the
   notes. A second process that comes to the directory revokes the claim, and the maker then writes today's records. That serves a solver's time directories. The price is that after a power cut, a file that a script has
   taken from there is known only by its seal.
2. *Elsewhere a new name costs one record,* with the turn's state as an attribute beside it, in the form of a seal. That is rewritten in place, so no inode comes or goes.
3. *The recorder keeps its 32 shards and the seals of its open files open,* and checks each once an epoch. That takes five calls from each record. It needs a budget of descriptors, since programs count on their limit.
4. *One look serves a call.* The replay of inputs and the recorder each find the same directory and file, up to six times. They should hand on one `Place`.
5. *An open log has one standing record* outside the epochs, made at its `open` with one pin. Its size at the cut goes into the snapshot, and a rollback truncates to that. An idle log then costs a snapshot one `statx`.

## Sheets, pads and standing pins

**The problem.** A new file took four inodes and two blocks in the journal, and a rename six and four. We first timed the bare calls, 4,000 of each, on the same ext4 without a journal, at a load of about 100.

| Call | µs | Call | µs |
|---|---|---|---|
| Make a link with a block; remove it | 94; 379 | Replace an attribute in a block; in the inode | 4.8; 1.3 |
| Make an empty file; remove it | 23; 9 | Read an attribute by a path | 2.0 |
| Make a hard link; remove it | 15; 6 | `readlink` in `/proc`; `fstatfs` | 3.0; 1.1 |
| Append 128 bytes | 0.8 | `statx`; a lock; `timer_settime` | 0.3; 0.5; 0.35 |

So the count of calls is the wrong thing to steer by. One link with a block costs as much as a thousand locks. A record has to be metadata, since only that is ordered with the job's change without a sync.
The cheapest metadata are an attribute and a hard link.

**What was built.** No rule about outsiders or power cuts has changed. Readers meet the same records, through the same `Records`.

| Step | What it does | What it gains by itself |
|---|---|---|
| Sheets (`sheets/`) | All records of a name are one attribute of a shared *pad*, and a hard link leads to it. A turn reads that once, and writes it once before the call and once after. Bundles are gone. | No inode or block for a name, but one pad for 20 |
| Kept descriptors and identities | A process keeps its journal, its name locks and four witnesses open. It knows the journal's file system, and finds a file that it has just met by its handle alone. | With the sheets, the second column below |
| Seals, claims and directories' records on pads | A new file's seal moves to an inode of its own once the file is mapped or has grown. | No inode for a file or a directory. The counts stay the same. |
| An append stays alone | It keeps the seal's lock, which then serves as its turn. | 6 calls |
| One probe for a large buffer | `MADV_POPULATE_READ` replaces a call for each page. | 255 calls for each MiB |
| Standing pins (`standing.rs`) | A file that stays open has one pin, and not one for each epoch. A commit removes those whose files have no record. | See the open log below |
| Baselines | That of a directory without files no longer lists all earlier epochs. | A listing of 32 directories for each of a solver's directories |

| System calls, the program's own included | 40a6da01 | Now | The fewest that we saw before |
|---|---|---|---|
| Create, write and close | 176 | 121 | 15 |
| `rename` | 201 | 110 | 10 |
| `unlink` | 111 | 70 | 9 |
| `mkdir` | 75 | 37 | 9 |
| Append | 35 | 23 | 6 |

These are of the 38th round of `marked_calls.c` under `strace`. The test `call_costs` holds them early and late in 300 rounds, and fails if a call makes an inode.

An idle open log (one rank, local ext4) now costs the rank 254 calls on the shared disk for each snapshot, against 266. Of those, 13 change something, against 16, and the agent no longer removes a pin.
**That misses the target of 10**, as the counts above miss theirs.

**Nothing was timed on the quiet machine.** These times were taken at a load of about 200, with a debug build against a release build of 40a6da01, and show a direction at best.

| The `names` case, 1,200 rounds, 4 ranks, three runs | Stock | 40a6da01 | Now |
|---|---|---|---|
| Calls a second | 30,596, 26,045, 17,994 | 986, 2,017, 1,407 | 1,404, 2,225, 1,676 |
| The whole command, with the journal's removal | 1.1 s | 36.0, 13.6, 16.6 s | 6.3, 4.4, 4.3 s |

So the rate of calls is still far from 35% of stock's, and what has shrunk is the removal. Run `cutline bench files` against 40a6da01 before any figure is quoted.

**Wrong guesses and mistakes.**
- By the table, a witness on a pad costs what one with its own inode does, so we first left the seals alone. A profile of the solver then had a third of the rank's time in `recently_deleted`. An ext4 without a
  journal holds each new inode against those that were deleted in the last seconds, and each commit deletes thousands. That also slows the program's own creations.
- To spare a walk through `/proc`, the seal asked `flistxattr` with an empty buffer, for which rustix always answers 0. A job with attributes then stopped without cause. None of the two crates' 309 tests noticed, but a system test did.

| Designs that were weighed and not built | Why not |
|---|---|
| A table in shared memory, with a trail of names for power cuts | The trail needs two links for each call, which is more than a sheet takes. |
| A new directory covers all that is made in it | After a power cut, nothing would show that a script has taken a file from there. Cases that stop today would go wrong. |
| An open log has no record in an epoch, and its size lies in the snapshot | The judge, `synced` and the replay of inputs read its session in each epoch while the job runs, and the survey reads its claim. Each would need to know for which epochs a standing record holds. |
| A file stays in hand through a burst of writes, under a kernel lease | An edit between the last write and a power cut would pass unseen, and a `tail -f` would wait for the rank. |
| An ancestor's baseline covers the looks into a new directory | A nearer baseline from a later epoch would hide a delivery. The search in `gaps.rs` would have to go by epoch. |

**What stands in the way.**
- *An append* makes 23 calls: the gate and the timer (6), the seal (8), two receipts and two notes (4), four questions and the write. The seal has to say "in hand" before each write and be set after it, or an edit and a power cut
  look like the job's own write. That is five calls with the write, and the fence adds its six. The four small writes could go into a mapped log.
- *A name* still has 15 to 45 calls of the replay of inputs, which looks at the path apart from the recorder. One `Place` does not serve both yet.
- *A solver* that asks whether a file exists in each new directory syncs a baseline for each of those.
- *On a file server* every record is still a link, and so a request. Sheets need attributes and locks that reach all machines.
