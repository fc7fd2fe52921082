# Where the time goes at 4,000 ranks

**The size.** The brief has 4,000 ranks of 2 GB on 500 machines. We could borrow 500 virtual machines and no more: a request for 506 was refused, so 1,000 were not tried again.
Each had one EPYC core, 4 GB of memory and 8 GB for data. So the ranks have **96 MB and not 2 GB**, eight or nine share a core, and each sends 300 messages a second and not 30,000.
The network goes through tunnels that use that same core, and the hypervisor takes from 0 to 65% of it. These runs show what grows with the number of machines. They say nothing about the pause,
since ranks had gaps of 600 ms with no snapshot open.

**The method.** 496 machines work and four are spares, with no shared file system. Every rank appends to a file of its own in each step.

    CUTLINE_LOG=debug cutline run --nodes 496 --spares 4 -n 4000 --join ... --interval off --exclude stop \
        traffic --state 96M --messages 300 --rate 300 --history 64K --until stop --meter .

Two snapshots are asked for, and then one machine loses its power. In `scripts/scaling`, `gauge.py` samples each machine, `phases.py` makes the tables from the nodes' logs, and
`expect.c` works out each rank's file and share of the checksum without MPI. It agreed with a plain run of twelve ranks.

**The limit** is measured, by `plain_copy.py`. All machines at once write a piece's 980 MB to their own disk and to the next machine's, and read it back, with no program running.
A snapshot cannot commit before the slowest machine has done that. A restore cannot end before the spare has received one piece and read it.

| Plain copy, s | Half of the machines | 90% | The last | The last of 12 machines |
|---|---|---|---|---|
| To its own disk | 1.3 | 2.4 | 6.6 | 3.0 |
| To the next machine's disk | 10.4 | 16.1 | 39.4 | 12.9 |
| Read back | 0.5 | 0.7 | 1.6 | 1.0 |

## Before: 40a6da01

**As it was, this job could not be saved.** Both full snapshots that were tried ended with the coordinator deposed, and a rollback; [the cause](busy-coordinator.md) has its own page.
The table is of a second run, in which each node's control thread was given a higher priority from outside. All 4,000 files and the checksum were right.

| | Took, s | The limit, s | Over the limit | On 16 machines, s |
|---|---|---|---|---|
| The first snapshot | 106.5 | 39.4 | 2.7 | 42.7 |
| The second | 51.7 | 39.4 | 1.3 | 19.4 |
| The restore, once the loss was known | 9.8 | 5.7 to 10.9 | 0.9 to 1.7 | 7.1 |

The restore's limit is a range, because a machine that only receives may be twice as quick as one that also sends, and that was not timed.

Times are from the start of the snapshot, or from a second before that of the restore. The percentages are of all machines' time, from the phase before until 90% had finished this one.
"Other" is mostly the tunnels, so it is the cost of sending. A rank that waits for a message counts as computing until it sleeps.

| | Phase | Machines | Half, s | 90%, s | Last, s | ranks, % | cutline, % | other and kernel, % | hypervisor, % | idle, % | idle for disk, % | disk busy, % | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Start | joined | 499 | 10.7 | 11.5 | 11.6 | 0 | 1 | 4 | 3 | 92 | 0 | 0 | 0 |
|  | ranks running | 495 | 13.2 | 13.3 | 13.3 | 5 | 5 | 13 | 7 | 71 | 0 | 2 | 2 |
| Computing | the last 10 s | | | | | 16 | 10 | 14 | 9 | 51 | 0 | 0 | 1 |
| Snapshot 1, 106.5 s | prepared | 495 | 13.6 | 19.2 | 61.9 | 19 | 35 | 13 | 9 | 25 | 0 | 0 | 1 |
|  | cut | 495 | 62.2 | 62.4 | 62.6 | 25 | 28 | 25 | 10 | 11 | 1 | 8 | 1 |
|  | own copy on disk | 495 | 65.6 | 69.2 | 83.4 | 22 | 18 | 36 | 19 | 5 | 0 | 11 | 49 |
|  | second copy on disk | 495 | 79.4 | 86.3 | 106.4 | 12 | 10 | 31 | 18 | 29 | 0 | 5 | 43 |
| Snapshot 2, 51.7 s | prepared | 390 | 0.0 | 0.1 | 11.7 | 21 | 9 | 11 | 12 | 47 | 0 | 1 | 0 |
|  | cut | 495 | 12.1 | 12.3 | 12.5 | 21 | 19 | 22 | 10 | 28 | 0 | 7 | 0 |
|  | own copy on disk | 495 | 16.7 | 25.2 | 45.0 | 7 | 18 | 43 | 23 | 8 | 1 | 15 | 63 |
|  | second copy on disk | 491 | 28.1 | 34.7 | 51.5 | 13 | 10 | 24 | 15 | 35 | 2 | 8 | 24 |
| Restore, 9.8 s | old ranks stopped | 499 | 1.0 | 1.1 | 2.0 | 8 | 5 | 13 | 9 | 64 | 0 | 1 | 1 |
|  | piece fetched | 2 | 9.6 | 9.6 | 9.6 | 1 | 12 | 23 | 7 | 58 | 0 | 5 | 1 |
|  | files rolled back | 496 | 2.2 | 2.2 | 2.6 | 0 | 10 | 6 | 6 | 77 | 1 | 2 | 1 |
|  | ranks loaded | 496 | 5.1 | 6.2 | 10.4 | 1 | 6 | 9 | 6 | 77 | 0 | 1 | 0 |
|  | ranks running | 496 | 10.6 | 10.6 | 10.6 | 1 | 6 | 7 | 7 | 79 | 0 | 0 | 2 |

| A rank's | Messages a second | Longest gap, ms: typical | Slowest 1% |
|---|---|---|---|
| Before any snapshot | 228 | 620 | 706 |
| In the first | 80 | 6,838 | 10,233 |
| In the second | 166 | 1,406 | 1,744 |

**Why the last were last.**

- *Preparing is nearly all tail.* One machine took 62 s to get memory for its rings, where the median took 14, and it took 12 s again in the second snapshot, where the others took 0.1. It was the same machine in another
  job. Its host supplies memory slowly. All others waited, and the program ran at a third of its pace, since its ranks wait for that machine's.
- *Copying is busy, and then a tail of slow machines.* Up to the 90% the cores were 90% taken, mostly by the tunnels and the hypervisor. The last copies came from or went to machines that had lost a quarter to a half of their core to the hypervisor,
  and the plain copy has the same tail. Only four machines took two copies, and they were not among the last.
- *A restore waits for the spare.* The others had loaded after 6 s, and were idle for three quarters of the time.
- *The start waits for the ledger.* Founding etcd took 11 s of 13, against 5 s of 7 on 16 machines.
