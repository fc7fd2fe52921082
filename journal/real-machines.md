# Runs on real, separate machines

Virtual machines of one core and 4 GB (AMD EPYC, Linux 6.18), with no shared file system, so the job's files had to
follow their ranks. Their network goes through tunnels that use that same core. The reference answers come from
plain `mpirun` on another machine, with an Intel processor.

## 1. One job through every kind of fault (787a52f)

Eight working machines and two spares. `traffic` with 8 ranks of 256 MB, 600 steps, 2,000 messages a second per rank,
and a history file for each rank. A snapshot every 15 s. The group chose five etcd members.

| Fault | What happened |
|---|---|
| Power cut of all ten within a second of commit 5, unsynced writes dropped, one machine wiped | Resumed from 5, 4.8 s after the commands were started again |
| A working machine destroyed during snapshot 8 | Lost after 4.3 s; running again from 7 after 2.8 s more |
| The coordinator destroyed, an etcd member, during snapshot 9 | A successor after 4.4 s; running again after 4.1 s more |
| A second etcd member destroyed 19 s later, with no spare left | Refused: "needs 8 working machines and has 7". Restored by itself when a replacement ran the command. etcd was back at five members |
| A cut of 3 s; the coordinator frozen for 3 s | No rollback, no election |
| The coordinator and one more cut off for 25 s | Those two held both copies of one piece. Refused, naming them; restored when they came back |
| The coordinator can hear but not send, for 15 s | Replaced after 4.6 s; came back as a spare |
| A machine can send but not hear, for 15 s | Lost after 4.3 s; came back as a spare |
| The coordinator frozen for 15 s | Replaced after 4.3 s; came back as a spare |
| A working machine's disk full for 45 s | Seven snapshots aborted with the reason, and a warning. Commits went on when there was room |
| Clocks set between -35 h and +28 h, and back | Nothing, but for the times in the events |
| 1% packet loss for 90 s | Nothing: a commit every 15 s |

All ten commands returned 0. Every line of output and every rank's history file equalled the plain run's; 40 lines
were printed twice, by successive coordinators, with the notice. There were 44 commits and 8 restores. The longest
pause of a snapshot, by cutline's own clock, had a median of 22 ms and a maximum of 55 ms. A commit took 3.5-6 s.

**Two things were wrong.**
- Four machines that had been given up and come back still had an *old* history file of the rank that had moved
  away. The right one was on the rank's last machine, but whoever gathered the files could have taken either.
- A full disk on a working machine stopped all commits, although nine other disks had room. See
  [full-disks.md](full-disks.md).

## 2. The witness and the climate model together, three times

Eight working machines and four spares ran two jobs at once: the coupled example (4 + 4 ranks, 60 days), and 16 ranks
of the program whose diary `cutline-checker` holds against the promises. In 135 s came three power cuts of single
machines (one wiped), three of all twelve (two with a machine wiped, one of them during a restore), a two-way and a
one-way partition and a freeze of 8 s each, and 1% packet loss. Each job was restored seven or eight times.

| Commit | Messages checked | Result |
|---|---|---|
| d3348f5 | 85,868 | **Failed:** old copies of files were left on machines that had come back. Two machines' records were too large to collect, so their ranks' logs went unchecked. One printed wind speed differed in its last digit |
| 36c078d | 133,961 | **Failed:** old copies again. The list of files to clear was rewritten in place and never synced, so a real power cut emptied it. No test that only killed processes could see that |
| 3afa726 | 61,508 | Every promise held, and every file was the plain run's. One machine's command exited with 2, because our start script replaced the key file under it |

**The last digit was not cutline's.** The example printed `hypot` of the wind, gfortran had called its vector form,
and that uses an approximate instruction which Intel and AMD round differently. The same binary with no faults and no
snapshots gave the same other digit on these machines. The example now uses `sqrt`. The lesson stands for any model:
bit for bit means against a plain run on the same make of processor.

## 3. Sixteen and 128 machines (36c078d)

`traffic` with one rank of 64 MB on each working machine, 3,000 messages a second per rank, a snapshot every 10 s.
Both ended with the plain run's answer, and no machine was wrongly given up.

| | 14 + 2 spares | 124 + 4 spares |
|---|---|---|
| From the last command's start to ranks running | 6.2 s | 8.2 s |
| Commits | 6 | 19 |
| Longest pause of a commit, by cutline's clock | 10-14 ms | 14-35 ms |
| From a snapshot's start to its commit | 1.4-2.0 s | 1.5-2.1 s |
| A working machine's power cut: from its loss being known to running | 1.0 s | 1.2 s |
| The coordinator killed: from its successor's election to running | | 3.6 s |
| A partition of 10 s; a freeze of 3 s | | restored in 1.2 s; no rollback |
| A power cut of all: from the last command's start to running | | 5.5 s |

At the start, most machines wrote one false `restore_refused` while etcd was being founded. A shortage must now last
two seconds before it is reported. **128 is the largest group that has really run.** The programs' own pause meters
were not evaluated here: with one core for rank, agent and tunnel, they show gaps with or without a snapshot.

## 4. Both examples once more (7a00014)

Eight working machines and five spares, none replaced. `traffic` with 8 ranks of 256 MB and the climate model ran side
by side through a power cut of all with one wiped, and then four destroyed machines 17-25 s apart: an ordinary one, the
coordinator of both jobs, and two etcd members. The climate model ended after that. `traffic` went on through a two-way
and a one-way partition, a freeze, a full disk, and a clock jump with 1% packet loss.

The nine machines that were left all returned 0 for both jobs. Every line that they printed was the plain run's, and so
was every file, with none left over. This time commits went on while a working machine's disk was full.

## 5. The climate model through full disks and a clock jump (2f74681)

Eight working machines and two spares. Two working machines' disks were full for 15 s, and then the clocks were set
between -35 h and +28 h for 14 s. Three snapshots aborted and 26 committed, with no rollback. All ten commands returned
0, and the output and both history files were the plain run's.

## 6. After the rewrite of the data path (2176b68, 8aec2a5)

`traffic` with 8 ranks of 256 MB and halo-sized messages, and beside it the witness with 16 ranks, on the same single cores.

| Commit | Machines | Faults | Result |
|---|---|---|---|
| 2176b68 | 8 + 4 | A power cut of all with one wiped, two partitions, a freeze, 1% packet loss, one more power cut and wipe | `traffic` was right. The witness's messages and output were right, but **its files could not all be checked**: our last wipe came after it had ended, and took two ranks' results |
| 8aec2a5 | 8 + 5 | The same but for the last; then, with the witness done, a full disk, clocks 30 hours off, and four machines destroyed 25 s apart: a host, the coordinator and two members of etcd | Both right, every file included. The checker held 30,846 messages and 96 files, and broke nothing |

In the first, **two of 58 commits had a pause over 100 ms** by cutline's clock, 113 and 138 ms, with a median of 16.
Each core there ran three ranks, two agents and a tunnel, which is not how the gate is judged.

On 124 + 4 machines, 8aec2a5 ran `traffic` with 32 MB and 3,000 messages a second per rank. All 127 that were left returned 0
with the plain run's output, and none was wrongly given up.

| | |
|---|---|
| From the last command's start to ranks running | 9.4 s |
| Longest pause of each of 18 commits | 16-67 ms |
| From a snapshot's start to its commit | 1.8-4.7 s, median 2.2 |
| A machine destroyed; one cut off: from the loss being known to running | 1.3 s; 2.0 s |
| A power cut of all: from the last command's start to running | **25 s**, of which etcd took 19 to serve |

The pauses, the commits and the last row are all worse than in section 3, at half the state. We do not know why.

## 7. Sixteen and 128 with a yardstick, and no thousand (7473c7f, 201f20b, 29931f5)

[journal/early-scaling.md](early-scaling.md#separate-machines) has the figures. 128 machines ran twice, and were right both times.

**The slow restart of section 6 did not come back:** 6.0 and 6.7 s after a power cut, with [the tenders' calls paced](crowds.md). That they
were the cause is a guess, since that run kept no log.

**Why commits are slower at 128.** We had blamed the new data path. So all machines now first copy a piece's worth of bytes plainly, at one
agreed moment. That takes the median machine twice as long among 128 as among 16, and the slowest 1.4 times. A first attempt let each machine
begin at the next multiple of seven seconds. Some chose different ones and waited for each other, which looked like a tail of 9 s.

**Cut skew was mostly the clocks'.** At 16 it read 21 ms, with clocks that were 23 ms apart, and 2 to 5 ms once they had been set.

**We had been reporting the wrong pause.** Earlier sections give cutline's own clock, which stayed under 80 ms here too. The program's meter,
at a rate that 16 machines carry with no gap at all, sums 0.5 to 1 s in each snapshot. A wait for a message counts, and the messages share
one core with the copies. Pacing the copies to leave that core some slack has not been tried on these machines.

**A thousand machines did not run.** With every command rehearsed at 128, the request for 1,000 was turned down, and so was one for 512.

## 8. The new undo journal under real power cuts

The new journal relies on ordered metadata where the old one synced, and only a real loss of power tests that. Six machines of three cores,
with no shared file system, ran 43 jobs of eight ranks on six commits: 1,684 snapshots were committed and there were 336 restores. The programs
and checks were written by somebody who had not written the journal.

| Commit | Faults | Result |
|---|---|---|
| 88ceba7 | 20 power cuts | The files were right. A second resume blamed the job's own files for changed inputs, and ranks' logs were not synced at the end. |
| ddeef53 | All machines off for 140 s | **None of six was right:** three wrong answers with exit code 0, and three that waited for ever. |
| ddeef53 | Stale spares, destroyed machines, a loop of three segments | Right. One machine's loop ended a segment behind, and its last command waited. That is still so. |
| 584e00a | Power cuts, partitions, pauses, an outage of 225 s | Eight of nine were right, and one left a set-aside file. |
| 584e00a | 40 logs for each rank, and ten power cuts of all | **One of four had a log that was 476 bytes too long, with exit code 0.** |
| bd70178 | That round again, and an outage of 150 s | Seven of seven were right. |

Both wrong answers came from deciding whose bytes a file holds. The rollback renewed the heartbeat before it read from it when the power had
gone, so after two minutes the job's own writes looked like somebody else's. And logs were judged by their contents before the power cut was
considered, although a cut keeps any part of the notes and any part of the log. The second is rare, and a build without its fix also passed
that round, so the evidence for the fix is a test that builds the state by hand. No test on one machine had waited two minutes, or torn a file.

## 9. The brief's 4,000 ranks

**The questions,** written before any machine was borrowed. One machine cannot answer them, since its nodes share a disk and have no network between them.

1. Do 500 machines with eight ranks each, all writing files, end right through a machine destroyed in mid-snapshot, the coordinator's death, a partition,
   3 s of marker skew, a slow disk and a power cut of all? Is any machine wrongly given up?
2. Where does the time of a start, a snapshot and a restore go at that size, and how do they grow from 16 machines, beside a plain copy of the same bytes?
3. How long are the pauses on separate machines that have a core for each rank?

Sixteen machines come first, to try the scripts and as the yardstick.

**Sixteen machines and four spares (40a6da01),** with 128 ranks of 32 MB. A host and then the coordinator were destroyed, and then all lost their power. A stop flag that we made 40 s later stopped the run with 65,
which was a known issue, and the cure that the message named worked. The checksum was right. The files went unchecked, because we gave the checker the last step that had been printed, which was of lost work.

**Five hundred (40a6da01).** [The coordinator was starved](busy-coordinator.md), so the faults had to wait for a fix. [The tables](where-the-time-goes.md) have the times.

**Five hundred, through every fault (bbe90990).** 4,000 ranks of 32 MB on 496 machines, each rank appending to its own file, with a snapshot due every 30 s. **All 497 machines that were left returned 0, and all 4,000 files and the
checksum were right.** Every message was checked by its receiver. The record was not held against the other promises.

| Fault | What happened |
|---|---|
| None: the start | All ranks ran 12 s after the last command's start. The snapshots took 24 to 43 s. |
| A machine that was slow by itself | It was saved, and its ranks were moved to a spare. |
| A host destroyed during that restore, and then a disk capped at 25 MiB/s | The restore began again twice, the second time without the slow disk. It took 28 s in all. |
| The coordinator destroyed. It was a spare and an etcd voter. | A successor, and no rollback. |
| One machine's ranks frozen for 3 s at the cut | The snapshot committed, with 3.2 s of skew and 0.6 MB of messages in flight. |
| A host cut off for 20 s | All ran again 3.1 s after it was given up. It came back as a spare. |
| A host destroyed in mid-snapshot | The snapshot aborted, and all ran again 6.0 s after the loss was known. |
| A power cut of all | **All ran again only 59 s after the last command's start, where the bar is 30 s.** |

**After the power cut three live machines were given up,** which misses another bar ([B2780](bugs/bug-2780-a-large-restart-takes-three-elections.md)). None was at any other time.

**Four machines of eight cores (bbe90990)** answer the third question, and [the answer is bad](copies-delay-messages.md).
