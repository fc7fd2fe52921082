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

## After: bbe90990

This has [sealing once](sealing-once.md), [a bound on preparing](the-ranks-side.md), [the new restore](where-a-restore-goes.md) and [the idle coordinator](busy-coordinator.md). Nothing was done to it from outside, and no machine was wrongly given up.
These were other machines, of which 493 worked and four were spares. Their plain copy took 10.3 s on half, 14.7 s on 90%, and 32.4 s on the last. All 4,000 files and the checksum were right. Each table is of one run, so the two differ by their machines too.

| | Took, s | The limit, s | Over the limit | Before |
|---|---|---|---|---|
| The first snapshot | 69.3 | 32.4 | 2.1 | 2.7 |
| The second | 75.4 | 32.4 | **2.3** | 1.3 |
| The restore, once the loss was known | 22.1 | 5.7 to 10.8 | **2.0 to 3.9** | 0.9 to 1.7 |
| Until 90% had both copies: the first; the second | 26.8; 26.8 | 14.7 | 1.8; 1.8 | 5.4; 2.2 |
| `cost_ms`, in seconds: the first; the second | 28.7; 9.0 | | | 68.0; 34.8 s |

| | Phase | Machines | Half, s | 90%, s | Last, s | ranks, % | cutline, % | other and kernel, % | hypervisor, % | idle, % | idle for disk, % | disk busy, % | Sent, MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Start | joined | 496 | 7.9 | 9.0 | 10.0 | 0 | 1 | 2 | 3 | 94 | 0 | 0 | 0 |
|  | ranks running | 492 | 13.3 | 13.3 | 13.8 | 4 | 3 | 6 | 5 | 81 | 0 | 1 | 2 |
| Computing | the last 10 s | | | | | 15 | 11 | 11 | 6 | 57 | 0 | 0 | 1 |
| Snapshot 1, 69.3 s | prepared | 492 | 2.5 | 2.6 | 4.1 | 18 | 42 | 9 | 6 | 25 | 0 | 0 | 1 |
|  | cut | 492 | 4.5 | 4.7 | 5.1 | 26 | 24 | 23 | 7 | 19 | 1 | 19 | 0 |
|  | own copy on disk | 492 | 7.6 | 8.5 | 16.4 | 19 | 19 | 32 | 14 | 15 | 0 | 12 | 46 |
|  | second copy on disk | 492 | 20.7 | 26.8 | 69.3 | 9 | 10 | 28 | 13 | 40 | 0 | 4 | 45 |
| Snapshot 2, 75.4 s | prepared | 492 | 2.3 | 2.4 | 3.1 | 18 | 44 | 12 | 10 | 15 | 1 | 4 | 1 |
|  | cut | 492 | 3.9 | 4.1 | 5.0 | 22 | 19 | 19 | 11 | 28 | 2 | 18 | 0 |
|  | own copy on disk | 492 | 6.9 | 8.1 | 17.5 | 9 | 26 | 33 | 15 | 15 | 2 | 21 | 48 |
|  | second copy on disk | 490 | 19.6 | 26.8 | 75.4 | 10 | 10 | 28 | 12 | 39 | 1 | 7 | 42 |
| Restore, second attempt, 12.5 s | old ranks stopped | 496 | 1.0 | 1.1 | 1.3 | 0 | 4 | 4 | 3 | 89 | 0 | 0 | 0 |
|  | piece fetched | 1 | 13.2 | 13.2 | 13.2 | 1 | 13 | 8 | 5 | 74 | 0 | 3 | 1 |
|  | files rolled back | 493 | 1.6 | 1.7 | 3.0 | 0 | 80 | 7 | 5 | 1 | 6 | 45 | 0 |
|  | ranks loaded | 493 | 4.1 | 4.5 | 13.2 | 3 | 6 | 6 | 4 | 81 | 0 | 1 | 0 |
|  | ranks running | 493 | 13.4 | 13.4 | 13.5 | 7 | 6 | 6 | 8 | 73 | 0 | 1 | 0 |

| A rank's | Messages a second | Longest gap, ms: typical | Slowest 1% |
|---|---|---|---|
| Before any snapshot | 248 | 961 | 1,165 |
| In the first | 145 | 6,406 | 8,229 |
| In the second | 161 | 970 | 1,506 |

**Why the last were last.** The tail of preparing has gone, from 43 s to 1.5. Preparing now costs every machine 2.3 s in the second snapshot too, since the rings grow in bounded steps.
All that is left of the tail is one slow machine. It was last to prepare, to cut and to write, and both snapshots waited over 35 s for its piece alone, which it sent at 15 MB/s. The plain copy to it had taken 27 s.
The first attempt at the restore waited 9.6 s for that machine, gave it up as too slow, and began again. The second then waited for a spare to fetch its piece.

## What stands in the way

1. **One slow sender.** A snapshot needs every piece, and the slow machine's ranks go on computing on the core that sends it. The coordinator ordered a second copy from it after 60 s, in the belief that the receiver was slow, which can only halve the rate.
   Pausing its ranks would be quicker, and moving them is the real cure. In the run with faults, such a machine was moved after the second snapshot. Our guess is that [fewer lanes](busy-coordinator.md) made this worse, since a copy's share of a busy core goes by its threads.
2. **Copies delay the ranks' messages,** which [costs far more than the processor time](copies-delay-messages.md) where the network is slow.
3. **A restore that gives up a slow machine starts again** for all, although the others had loaded.
4. **An image has 21 MB of libraries,** which is 40% of it at 32 MB a rank, and nothing at 2 GB.
