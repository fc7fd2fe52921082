# Machines that limp

## The problem

A stress test of 4b149fb3 slowed one of five machines down, beside idle spares. Nothing was replaced.

| What was slow | Before | Named after | Running on a spare after |
|---|---|---|---|
| The disk of the spare that a restore chose, 0.5 MB/s | The job stood still until the disk was cured | 13 s | 16 s |
| A host's disk, 0.2 MB/s | No commit for 697 s | 10 s | 36 s, from a new commit |
| A host's link, 5 Mbit/s | 26% of the pace, not named | 11 s | 127 s, from the last commit |
| A host's processor, 30% of a core | Not tried | 9 s | 36 s, from a new commit |
| The same, 2% | 6% of the pace, not named | 8 s | 29 s, because the node fell silent |

These are single runs on a loaded computer: network namespaces, 82 MB a machine, a FUSE disk, `tbf` and a control group's quota.
They show the order of events, and are no benchmark.

## Telling the culprit from those who wait

In a coupled job every rank goes at the pace of the slowest, so pace names nobody. These were weighed, and only the last of each was built.

| Part | Evidence | Verdict |
|---|---|---|
| Disk | How long each piece takes | A larger block takes longer on a healthy disk. A spare shows nothing until a restore needs it. |
| | The latency of a probe | It is long on any disk that is writing a snapshot. |
| | What the device moves, for anybody, while a probe waits | It is the device's limit whenever the probe had to wait, and needs nothing from the store. |
| Link | The heartbeat's delay | A slow link with a short queue passes small packets at once. |
| | An echo with one peer | Both ends look slow. |
| | The best echo of three peers, with the interfaces' counters | Only the slow node is slow with all. Two machines alone cannot tell, and name nobody. |
| Processor | Who waits least in MPI | It finds the rank that holds the others up, but not why. Moving for it would chase a program's imbalance from spare to spare. |
| | A fixed calculation, times the share of a core that the kernel grants | Neither depends on the program's work. The first sees a lowered clock, the second a quota or a neighbour. |

So the waits only ever name (`Imbalance`), and only the hardware's own rates move ranks. The waits cost nothing on a message's path:
the clock was already read round each yield and sleep.

Each rate carries the identity of its device, and nodes with the same one are not compared. That is why nodes that share a computer
are never moved for the load on it, with no special case for tests.

## Why moves cannot loop

A move needs an idle spare that is not slow itself, and the machine that was left counts as no such spare for an hour. If the block is slow
again in the same way on its new host, it stays for as long as that recurs within the hour. Both facts are in the ledger's record, so a
new coordinator knows them.

## Saving from a slow disk

Waiting for the slow disk to take a last piece would have taken seven minutes in the case above. The relay that serves a full disk was
already there, so a host whose disk stays slow hands its piece to a peer. That snapshot took 1.1 s. It also keeps commits coming when
there is no spare. A slow link has no such way round, and gets 90 to 210 s.

## What was wrong at first

- A node at 2% of a core was named, then fell silent, and came back as an ordinary spare, since its entry had gone with its membership.
  The coordinator now avoids it for an hour.
- The disk's probe included its flush, and counted as saturated from 20 ms on. In the chaos tests healthy loop devices took 30 to 60 ms to
  flush, so idle ones seemed to manage 4 MB/s, and one that was limited to 1 MB/s was never named. Rotating disks would have done the
  same. The flush now counts only beyond a second, and a probe only beyond 100 ms.
- The better of the last two probes stood for a saturated disk. One burst of reads then broke the run of evidence. It is now their median.
- A move took 30 s of evidence without a break. A rationed disk that was slow through most of every snapshot never gave that. Its times now add up.
- A slow disk was done without whenever enough other nodes were well. Two of 6,000 seeds then never committed again: it was the only
  disk in its rack, and a commit needs two racks.

## Not seen

A machine whose memory is slow, or whose hypervisor takes time from it, shows only as an imbalance, and keeps its ranks. So does one whose
processes are stopped and continued by signals. A disk that is rationed by the second passes the probe while it is idle, and is found
when a snapshot or a restore uses it.

## The exact rules

[The guide](../docs/guides/troubleshooting.md) has the common cases. These are the details and the rare cases that it leaves out.

Every node measures its own hardware. One that stays far slower than the median is named within 15 s, by the event `node_slow`, and
gets no more copies or new ranks while another node can take them.

| What is slow | Evidence | Counts from |
|---|---|---|
| The processor | The speed of a fixed calculation, times the share of a core that its busiest rank gets | 1.75 times slower |
| The disk of `--dir` | What it moves while a probe of 128 KB waits | 8 times slower, and a probe of over 100 ms |
| The link | What it moves during an echo of 256 KB with the best of three peers | 8 times slower, and an echo of over 20 ms |
| Only the program | A rank computes while most others wait for messages | Twice as busy. It is named, and never moved. |

If the machine has been slow for 30 s, with no break as long as that, and a healthy spare is idle, cutline takes a snapshot and moves its ranks. A slow disk is left out
of that snapshot, and of all later ones if there is no spare, provided that the others can hold the copies. If the snapshot has not committed after 90 s, or twice the usual time up to
210 s, the ranks move from the last commit. That wait is longer by however much the work at stake exceeds ten minutes. A restore gives a
slow spare or holder up as soon as it is named.

The machine that was left is used only as a last resort, until it has been well for an hour. Ranks that are as slow on the spare are not
moved again, and with `--interval off` none are. Nodes that share a processor or a disk are not compared, so local nodes keep their ranks.
The probes run every three seconds, and write 3.8 GB a day on each machine of a cluster.
