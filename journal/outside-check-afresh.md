# A second check from the documents alone

**Commit checked: `bf5cfbe`**, by one full run on one computer. **The real machines, and the runs marked so below, had the commit before it, `c5f9469`.**
The checker wrote none of cutline, and read none of its source, tests or journal: only the brief, the promises and the user documents.
The programs, faults and checker are new.

## Verdict

No fault of a machine, disk or network made either commit lose, double or reorder a message, restore the wrong snapshot, or end with wrong
files. On `bf5cfbe` the check found no silent wrong answer that the documents do not list. These are open:

- **Old lines.** A coordinator that was frozen or cut off may print a few old lines when it returns, with no notice of its own. That was seen once on this commit
  and three times before. `operating.md` admits it for a cut, though not for a freeze, and it falls short of P12 as written.
- Loud, but not in the documents: with local nodes, a job that uses `shm_open` or `sem_open` stops with 65 after a power cut. A program that maps memory
  near address 0x400002700000 is refused. With the embedded ledger's newest entry deleted, a run stopped with 69, where the documents suggest 65.
- Seven odd habits gave another result than a plain run, as the documents say they may. Three are silent: an edge-triggered `epoll` event came twice,
  guard pages were lost, and a new descriptor did not get the lowest free number.

`c5f9469` had two silent defects. A repeating `timerfd` stopped for good, twice in 286 restores; on `bf5cfbe` the same test passed 586 restores. An empty
datagram in a socket pair was dropped; it is now refused.

## What was run

Each rank keeps a record outside the rollback: at each step, digests of what it sent and received, and the results of its file
operations. Every step of every life, the lost ones too, must equal the same step under plain MPI. So must the output, the logs and the files.

The programs are C (numbered and checksummed messages of 17 bytes to 2 MB, collectives, one-sided calls, MPI-IO, OpenMP, signals,
children, random file operations, files as the only channel), coupled Fortran, and Python with mpi4py. They ran on Open MPI, and some of the C on MPICH.

**On one computer**, as an ordinary user, with simulated machines whose disks really lose what was not synced. One full run with new seeds
had 178 checks: 167 passed, 6 were expected differences, and 5 failed: the old lines, `shm_open`, `sem_open`, the address, and the descriptor's number.
The run held 990 commits and 412 restores.

| Part | Size |
|---|---|
| Faults under load | 30 jobs, 214 faults of 35 kinds: kills, freezes, cuts both ways and one way, resets, wiped, old, full and rotten disks, power cuts of all, faults during a restore, and overlapping faults. About a third of those on one machine were aimed at the coordinator. |
| Habits of processes and files | 197 small programs, each through four restores unless it was refused or could not commit |
| MPI calls left open across a cut | 19, on both MPIs, through four restores |
| Commands, exit codes and refusals | 45 statements of the documents |
| Damage to stores, ledger, journal and archive | 34 trials: 23 ended right, 11 stopped with a message, none ended wrong |
| Attack on every port | 1,130 connections with garbage, truncations, replays and strange certificates; 726 datagrams, among them replays of an earlier suspension; 12,000 idle connections; a wrong key. It cost no snapshot, and a restore under attack succeeded. |

Further runs, **on `c5f9469`**, passed: 70 local nodes, two ranks of 1 GB, four more jobs
with overlapping faults, and twelve minutes at the default interval.

**On eight real one-core machines, on `c5f9469`**, two jobs ran side by side through 14 faults: power cuts of one and of all, wiped, old, full, slow and
rotten disks, a freeze, three partitions, a bad network and a kill. They made 192 commits and 18 restores. Both ended bit for bit as plain
runs, with exit code 0 on every machine. An earlier commit passed a similar run.

## Promise by promise

| | Evidence | Verdict |
|---|---|---|
| P1 durable at commit | All power cut on the news of a commit, and one disk wiped: 8 times in the full run. On real machines once, not timed to a commit. | Held |
| P2, P3 messages | 116,392 steps, and 46,522 on real machines. 91 and 44 commits had recorded over 1 KB of channel. | Held |
| P4 newest commit | Each restore named it. 2,428 resumed ranks, and 120 on real machines, went on from a step between its start and its commit; 32 could not be placed. | Held |
| P5 no partial commit | Nothing commits while a host is dead, frozen or cut off, or a rank is stopped. | Held |
| P6 too few machines | Refused, then resumed unaided: twice on five machines, and once on local nodes. `--wait` gave 69. | Held |
| P7 pause | Two ranks of 256 MB, ten snapshots: 12 ms at worst; plain, 0 ms. A 150 ms stop read 151 ms, and 0 on the other rank. | Held at that size only |
| P8 ten minutes | At the default interval, on `c5f9469`, the longest gap in ten minutes with room on the disks was 67 s. A rank stopped for 3 s only delayed its snapshot. | Held; thinly tried |
| P9 1,000 nodes | Ranks ran while they were saved. The largest group had 70 local nodes. | **Not checked at 1,000** |
| P10 doubt stops the run | Every copy bad, an old ledger, a missing or emptied journal, and an outsider's edit each gave 65. | Held, but for the documented habits |
| P11 unmodified, or refused | All languages ran. 15 of the 197 habits were refused before any restore. | Held, but for the habits above |
| P12 files and output | 7,212 files and 89,478 lines; 200 and 45,070 on real machines. | Files and logs held; **live output once did not** |
| P13 the same bits | All of the above, with ranks moving between machines. | Held |
| P14 nobody attends | No recovery needed help. 12 silent deaths, cuts and freezes were noticed within 4.6 s. Four of 2.8 s cost no rollback. | Held |
| P15 early failures | 8 failures at the start, 8 at the end, 4 storms of failures during restores. | Held |
| P16 returning machines | Thawed, healed, empty, old and damaged machines returned in most jobs. | Held |
| P17 full disks | 11 times, of one machine, of all, or of the shared disk. On `c5f9469`, two minutes of full disks took an agent from 15 to 16 MB. | Held |
| P18 exit codes, resuming, no root | Crashes were tried three times, codes came back, and 8 suspensions resumed, some from the archive alone. | Held |

## What earlier commits got wrong

Seventeen reports were made on earlier commits. Their tests now pass, or meet a refusal or a limit that the documents state, apart from the cases
above. The worst were these. Any Python `TemporaryFile` made every restore fail. A truncated copy hung a restore. A valid one-sided MPICH
program crashed. And, silently: descriptor 1001 was lost, `dlopen` returned the wrong library after a move, an emptied undo log doubled lines, and an
interval timer stopped. **Each new batch of odd habits found new defects, so more of that kind should be expected.**

## The checker can fail

It caught all 18 forgeries of a good record: lost and doubled lines, wrong bytes, wrong snapshots, commits with a host away, and others. On `c5f9469` it
reported 17. The cause seems to have been a forgery that removed a short life of a rank instead of moving it. That forgery was rewritten, and the same seed run again.
Another job of that run asked for a network delay which this kernel lacks. It was given 2% packet loss instead, and passed. Nobody else has
reviewed these two changes.

## Where the check is lenient or blind

- **Size.** Most jobs had 3 to 10 ranks of under 100 MB and ran for a minute. Goodput, overhead and the figures in `performance.md` were not checked.
- **Pause.** It was measured at raised priority on a busy, shared computer. Seven measurements on earlier commits gave 13 to 65 ms six times, and **131 ms once**,
  when the plain run showed 13 ms. That one failed the gate. Other work on the computer may have caused it, but that was not shown.
- **Not run:** Slurm, real ssh (a stand-in was), NFS or Lustre, Open MPI 5, Intel MPI, the Rust interface, short memory, leaps of the time of day, and building from source.
- Seeds fix the faults but not the timing. The timer's first seed passed when it was run again.
- Faults are aimed by events, and so land some milliseconds after them. At most one disk is lost between commits, except in one test of three copies.
- The shared folder is one local disk, with no client caches. On real machines every file was on a machine's own disk.
- On real machines, times are trusted to 0.1 s, and the order of lines is checked only within each machine's output.
- After damage to anything but one machine's store or etcd, any stop with a message counts as right. After damage to the output's own files, output is not judged.
- A refusal of `inotify` was accepted, though no document names it. For jobs that change inputs on their own disks, only what the ranks saw is judged.
- The making of a lost copy is seen only through later restores, and is not timed.

Since this report, the documents have been made to name the freeze, `shm_open` and the refused addresses. The code is unchanged.
