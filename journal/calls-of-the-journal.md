# The journal's calls at a write and a snapshot

**The problem.** A rank that appends to one log cost 300 to 400 calls on the shared file system for each snapshot, where the goal is 20. Making a small file took
about 190 system calls. **The goal is missed.** The changes below save about a quarter, and the journal still has a link for each record.

## What was changed
Each row has the changes above it too. The counts are of one rank's system calls on ext4, from `strace` of a development build, which adds one call to each `close`.
They include the noting of what the call has found, which is a third of a deletion.

| | Create, write, close | Rename | Delete |
|---|---|---|---|
| 86b0a42a, before B4's lengths added about 12 calls to a first write and 21 to a deletion | 192 | 289 | 162 |
| With those lengths, and the journal's directory checked once in an epoch and held open (`way.rs`) | 157 | 214 | 164 |
| A call on a name ends by renaming `changing` to `left` | 155 | 202 | 154 |

The rename also spares an inode and a block for each name. A file server does not get it, since its client may repeat a rename when the record is already the next call's.

The next table has the calls for each rank from one commit to the next, as [`file_calls.rs`](../tests/src/file_calls.rs) defines them, and in brackets the directory entries that were listed.
Each is one run of three snapshots. FUSE takes the paths of a file server. A quarter to two fifths of the calls only ask for the status of an open descriptor, mostly from the cache.

| Nodes x ranks | 2 x 4, ext4 | 2 x 4, FUSE | 4 x 8, ext4 |
|---|---|---|---|
| 86b0a42a | 398 (297) | 396 (288) | 310 (163) |
| With B4's lengths, and the held directory | | | 308 (162) |
| One listing where there were several (`top.rs`, `as_listed_now`), and a node's notes found by name | 329 (175) | 290 (152) | |
| One directory refreshed for a record, and not three | 328 (183) | 281 (149) | |
| With the changes to restores and reads of the same time | 291 (165) | 285 (150) | 229 (103) |

## One log for each node: not built
| What a record does | Why a log does not do it by itself |
|---|---|
| The first writer wins, on any machine | A rank must know whether another machine has changed the file since its cut, before it reads the old state. That needs an owner for each file, handed out through the tree. |
| It is durable no later than its change | ext4 and XFS keep names in order for nothing, and not appended bytes. A rank that makes files one after another has no group to sync with, so each would wait for the disk. |
| It tells the job's removals from a script's | The same, also after a power cut. The replay of inputs, the views and the survey look records up by name while the job runs. |

So a rank's first write after a cut still makes its requests one after another ([B96](bugs/096-first-write-on-a-file-server.md)).

## What is left, largest first
- An epoch's 32 shards are made, listed and removed for each snapshot. That does not grow with the job.
- The checkpointer finds an open file's identity and name anew for each of its steps: about 50 calls for each file.
- Each open log gets a new pin, two records, and on a local disk a length, a note of its times and one of its sync. Each process gets two files and a directory.
  A record that stands for as long as the file stays open would replace most of those.
- `placed`, `emptied` and `arriving` say little that the turns do not. Deriving them would save two or three inodes of a rename's six, but every proof of a taking rests on them.

## Wrong guesses
- The checks of the directory looked like half of a creation's cost. They were a quarter of its calls. In a profile, making and reading links is still a quarter of the time.
- The first test let every rank poll for its cue. Each such look asks for the marker while a snapshot is open, so the count depended on the machine's load.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### Costs

cargo build --release --workspace
    scripts/costs/measure.py target/release/cutline     # under two minutes, on the file system that holds $TMPDIR

The figures are medians, with the range, of three runs of b8915336 ("Now") that took turns with three of the release 4b149fb3. The machine was an idle
virtual one, with 32 AMD EPYC cores and ext4. The loads that write files left the same bytes as under plain `mpirun`. No network file system was measured.

The first table has the loads of `cutline bench files`, with `--state 64M --repeats 1`.

| `cutline bench files` | Goal | 4b149fb3 | Now |
|---|---|---|---|
| The longest file call while snapshots are taken, ms | 100 | 42 (22-78) | 82 (56-94) |
| A solver that writes many small files, time over stock MPI's | 1.15 | 1.88 (1.67-2.05) | 2.73 (2.60-2.79), **missed** |
| Appending history, time over stock MPI's | 1.05 | 1.03 (0.95-1.05) | 1.06 (1.05-1.07), **missed** |
| Creating, renaming and deleting, % of the stock rate | 20 | 36 (33-37) | 21 (21-24) |
| A restore after 10,000 temporary files, s | 1 | 0.83 (0.79-0.83) | 2.29 (2.17-2.31), **missed** |
| A restore after none, s | | 0.23 (0.20-0.29) | 0.27 (0.22-0.31) |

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
