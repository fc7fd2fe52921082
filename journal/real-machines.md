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
