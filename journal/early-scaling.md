# Scaling, as of the release 6651ccef

This was a page of the manual. [The present one](../docs/reference/scaling.md) says how things are now.

**On one machine, 1,000 nodes of one rank and 4,000 ranks on 500 nodes have each run to a right end**, through the death of a
host and of the coordinator. **On separate machines the largest group was 128:** 1,000 and then 512 were asked for, and could not
be had. The figures for 5,000 nodes are simulated. The journal has
[what broke at each size](large-groups.md), and [why a large group paces itself](crowds.md).
All figures on this page are of code from before 493d1ef.

## The protocol, simulated

The production state machines, with eight ranks to a node, and names and paths as long as under Slurm. Bytes are those of
the real encoding. Disks and the network have no limit of bandwidth. [Raw results](scaling/simulated.csv).

    cargo run --release -p cutline-sim -- scale 16 64 250 500 1000 2000 5000 > journal/scaling/simulated.csv
    scripts/scaling/plot.py

![Messages against nodes](scaling/messages.svg) ![Bytes against nodes](scaling/bytes.svg)
![Memory against nodes](scaling/memory.svg)

| Nodes | 16 | 500 | 1,000 | 5,000 |
|---|---|---|---|---|
| Snapshot: writes of the ledger | 3 | 3 | 3 | 3 |
| Snapshot: messages, busiest node (median) | 80 (6) | 95 (6) | 96 (6) | 96 (6) |
| Snapshot: bytes, busiest node (median) | 138 KB (3 KB) | 2.2 MB (3 KB) | 3.8 MB (3 KB) | 17 MB (4 KB) |
| The ledger's record | 3 KB | 27 KB | 53 KB | 260 KB |
| Memory: coordinator (leaf) | 0.2 MB (0.2) | 1.7 MB (0.5) | 3.0 MB (0.9) | 17 MB (5) |
| Coordinator's share of a core, idle | 0.01% | 0.4% | 0.8% | 3.4% |
| Coordinator's time for a snapshot | 2 ms | 65 ms | 0.14 s | 0.98 s |
| Silent death of a host, until all run | 4.6 s | 5.1 s | 5.0 s | 5.7 s |
| The same of the coordinator | 7.7 s | 8.0 s | 7.9 s | 8.3 s |
| Coordinator's death: bytes, busiest node | 0.2 MB | 4.2 MB | 8.4 MB | 36 MB |

The coordinator's death, here and below, was timed before [its successor stopped waiting](restoring-sooner.md). It now takes 4.7 to 5.0 s
at 16, 500 and 1,000 nodes.

Messages and writes do not grow with the group. Bytes do, since every node is sent the whole record: 4.8 GB for one snapshot
of 5,000 nodes, beside 80 TB of images. With a snapshot every 73 s, the coordinator of 5,000 would use about 5% of a core.
That is time inside the protocol, measured once on a busy machine, and leaves out encoding, TLS and etcd.

### A failure every 36 minutes

    cargo run --release -p cutline-sim -- endure 5000 2

takes a snapshot every 73 s, destroys a host and then the coordinator, and runs the job to its end under the oracle.
[Raw results](scaling/endured.csv).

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
gives all ranks the same addresses, so that a store keeps their libraries once. [Raw results](scaling/local.csv). The rows of up to
500 ranks, but for all to all, are from an earlier build.

![Seconds against nodes](scaling/local.svg)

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
[witness](early-testing.md#the-checker) then lost its coordinator, a link and all power, and the checker held 35,865 messages and 732 files and broke nothing.

`scripts/scaling/machines.py` reduces the records to a [summary](scaling/machines-summary.csv), [the commits](scaling/machines-commits.csv) and
[the pauses](scaling/machines-pauses.csv). Clocks were first set by one machine's, to about a millisecond, and drifted after that.

![Seconds against machines](scaling/machines.svg)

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

## Limits

| Limit | Need | When it is too low |
|---|---|---|
| Threads (`ulimit -u`, `kernel.pid_max`), memory | See [sizing](../docs/guides/sizing.md) | Refused at launch |
| Open files of an agent, or of the command | 16 for each rank, and one for each node of the group; 3 for each local node | Refused at launch |
| Open files of a rank | 1,100, and one for each rank that it talks to | A warning at launch; a stop that names `ulimit -n` if it comes to that |
| `--ports`, for local nodes | 2 for each node, and 4 with etcd | Refused at launch |
| etcd's 1.5 MiB for a request | About 50 bytes for each node and kept commit. 5,000 nodes with an archive take 0.8 MB. | Refused at launch, naming `--keep` |
| Listen queues (`net.core.somaxconn`) | One place for each node; 4,096 are asked for | A warning at launch; a caller tries again |

An etcd member keeps its last 2,500 or so records in memory. By the table above that is about 70 MB at 500 nodes and
650 MB at 5,000, on each of five machines. This has not been measured at those sizes.
