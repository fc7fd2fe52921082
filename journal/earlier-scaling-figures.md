# Earlier figures for large groups

These are of older code, most of them from before 493d1ef. [The manual](../docs/reference/scaling.md) has the present ones.
The coordinator's death was timed before [its successor stopped waiting](restoring-sooner.md): in the simulator it then took 7.7 s at 16 nodes and 8.3 s at 5,000.
On a quieter machine than the manual's, the simulated coordinator of 5,000 took 3.4% of a core when idle, and 0.98 s for a snapshot.

## A failure every 36 minutes, simulated

    cargo run --release -p cutline-sim -- endure 5000 2

takes a snapshot every 73 s, destroys a host and then the coordinator, and runs the job to its end under the oracle.

| Nodes | Commits | Aborts | Wrongly lost | Outages | Writes of the ledger | Coordinator's share of a core | Answer | The simulation takes |
|---|---|---|---|---|---|---|---|---|
| 100 | 69 | 0 | 0 | 5.0 s, 7.8 s | 197 | 0.1% | right | 20 s |
| 500 | 72 | 0 | 0 | 4.9 s, 7.8 s | 213 | 0.5% | right | 3 min |
| 1,000 | 69 | 0 | 0 | 5.1 s, 7.8 s | 234 | 0.8% | right | 6 min |
| 5,000 | 71 | 0 | 0 | 5.6 s, 8.1 s | 358 | 3.1% | right | 44 min |

That is 73 simulated minutes and two failures, not three weeks. The writes that grow with the group are the losing bids of
the first election: 170 or so at 5,000.

## Real processes on one machine

    setarch -R scripts/scaling/local.py target/release/cutline 1000:1000:busy:1024 32:256:all:1024 500:4000:busy:64

carries a [program that checks itself](../scripts/scaling/crowd.c) through two snapshots, the death of a host and the death of
the coordinator. These are single runs on a quiet machine with 32 cores and 125 GB, with the stores in memory. `setarch -R`
gives all ranks the same addresses, so that a store keeps their libraries once. The rows of up to
500 ranks, but for all to all, are from an earlier build.

| Nodes | Ranks | Traffic | State | Start | Snapshot | Worst pause | Loss of a host | Wrongly lost | End |
|---|---|---|---|---|---|---|---|---|---|
| 16 | 16 | ring | 0.2 GB | 1.2 s | 0.06 s | 9 ms | 0.2 s | 0 | right |
| 64 | 64 | ring | 0.8 GB | 1.5 s | 0.17 s | 20 ms | 0.2 s | 0 | right |
| 250 | 250 | ring | 3.1 GB | 2.2 s | 1.3 s | 140 ms | 1.4 s | 0 | right |
| 500 | 500 | ring | 6.2 GB | 3.6 s | 2.6 s | 262 ms | 2.2 s | 0 | right |
| 32 | 256 | four flat out, all to one | 3.2 GB | 1.8 s | 0.6 s | 169 ms | 0.6 s | 0 | right |
| 32 | 256 | all to all | 3.7 GB | 1.9 s | 0.6 s | 102 ms | 0.6 s | 0 | right |
| 1,000 | 1,000 | ring | 12.7 GB | 5.3 s | 10.6 s | 554 ms | 4.2 s | 0 | right |
| 1,000 | 1,000 | four flat out, all to one | 12.8 GB | 5.2 s | 8.4 s | 580 ms | 4.1 s | 0 | right |
| 500 | 4,000 | four flat out, all to one | 51 GB | 13.4 s | 26 s | 4.0 s | 15 s | 0 | right |

A start is counted until the first step is printed, and includes the program's own second of sleep. It grows no faster than
the group. Most of the state is each rank's 11 MB of libraries. The pauses say nothing about P7, which asks for a core for each
thread. The idle coordinator of 1,000 used 3.6% of a core, and at most 6 MB more than a leaf.

In two later runs of `1000:1000:ring:1024`, on another machine of that size, all ranks ran again 3.8 and 3.9 s after the loss of a host, and 4.1 and 3.9 s after
the coordinator's. A snapshot took 9.5 and 11.4 s. The journal has [where the time goes](restoring-a-thousand-nodes.md).

The last row is all that this machine can do: 14,000 threads were runnable at once, and 17 GB were left. The table has its
second snapshot. **The first took 99 s**, and for some of that time no heartbeat came through. With more than eight local nodes to a
core, silence is therefore borne for 0.4 s longer for each process on a core, which was 56 s there. A node that dies is
seen at once all the same; only a frozen one takes that long to be given up.

### A cluster on one machine

    setarch -R scripts/scaling/apart.py target/release/cutline 1000

starts separate agents, each on a loopback address of its own, with the group's own etcd and one shared working folder. With 80
and with 100 it ran to a right end through a power cut of all and the silent loss of a host and of the coordinator. With 1,000,
ranks ran 16 s after the last agent's start. After a power cut of all, a coordinator was elected in 2.5 s and ranks ran after
**35 s**. The restore took 24 of them, probably because every node lists a journal that has marks of all the others.
That run was stopped there. In another, the coordinator starved and was replaced: these agents each believe that they have a
machine, and give no slack.

## Separate machines

Virtual machines of one core and 4 GB, whose network goes through tunnels on that same core, and whose processors differ by up to
a factor of two. 12 + 4 spares ran `29931f5`, and 122 + 6 ran `201f20b`, once each. Every machine ran

    cutline run --nodes N --spares K --join ... --key ... --events events --interval 10s -n N traffic --state 64M --messages 6000 --meter . --until stop --steps 100000

and again with `--interval off` and `--messages 1500 --rate 1500`, for five snapshots on request. The first run met 3.3 s of marker skew, a machine
destroyed mid-snapshot, two cut off for 12 s, the coordinator destroyed, and a power cut of all. Every machine that was left returned 0, and every
printed line was right. The answers came from a serial model of `traffic`, which was checked against stock `mpirun` at 40 ranks. At 128, the
witness then lost its coordinator, a link and all power, and the checker held 35,865 messages and 732 files and broke nothing.

Clocks were first set by one machine's, to about a millisecond, and drifted after that.

| | Bar | 16 | 128 |
|---|---|---|---|
| Messages a second per rank, the most that the machines carried | 30,000 | 3,500 | 1,650 |
| Machines wrongly given up | 0 | 0 | 0 |
| From the last start to ranks running; after the power cut (s) | 30 | 6.5; 4.1 | 11.3; 6.7 |
| L, median (s) | 1.5 times | 1.8 | **3.3** |
| The same bytes sent and written plainly, by all at once: median machine; slowest (s) | | 0.65; 1.7 | 1.3; 2.4 |
| R after detection: a host; the two cut off; the coordinator (s) | 1.5 times | 0.9; 1.1; 0.9 | 1.3; **2.5**; **3.8** |
| Cut skew without a fault: median; most (ms) | 50 | 6; 14 | 29; **85** |
| Recorded messages in a snapshot, at most | | 4 KB | 39 KB |
| The coordinator's machine over the median one, its etcd included: share of a core; MB | 10%; 256 | 2.3%; 42 | **10.3%**; 41 |
| Longest stop of a rank, by cutline's clock (ms) | 100 | 25 | 78 |

**By the program's own meter, the pause gate fails on these machines.** These are each rank's summed gaps in the paced run, in milliseconds:

| | 10% | Median | 90% | Worst |
|---|---|---|---|---|
| 16, during a snapshot | 521 | 657 | 936 | **1,027** |
| 16, as long with none | 0 | 0 | 0 | 0 |
| 128, during a snapshot | 2,357 | 2,668 | 2,969 | 3,155 |
| 128, as long with none | 368 | 924 | 1,567 | 2,542 |

At 128 the noise makes the verdict void. At 16 it does not. The rank is stopped only briefly, but while one core saves, encrypts and tunnels
two copies, many rounds of messages take over 10 ms. Both builds are from before the saving threads [took short turns](background-priority.md).

L grew 1.8 times, where a plain copy grew 1.4 times on the slowest machine and 2.0 on the median one. The machine that was most often last in a
snapshot was also among the two slowest at the plain copy. So most of that growth is the machines'. Nothing is claimed for more than 128.
