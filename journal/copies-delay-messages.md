# On separate machines, the second copy delays the ranks' messages (B2781, open)

**The problem.** On one machine a snapshot pauses ranks for tens of milliseconds, and costs them only processor time. We had never looked on separate machines that have a core for each rank.

**The method.** Four virtual machines of eight EPYC cores and a spare ran bbe90990, with a round trip of 2 to 3 ms between them. Their network goes through tunnels that use the same cores, and a copy moved at 100 to 200 MB/s.
Each rank exchanges thirty messages with its neighbours about every 13 ms, and computes in between. Gaps are those of 10 ms or more, by the program's meter. All files and the checksum were right in the first run; the second's were not checked.

    cutline run --nodes 4 --spares 1 -n 32 ... traffic --state 512M --messages 3000 --rate 0 --work 80000 --history 64K --meter .

| Snapshot | L, s | Longest gap, ms | The worst rank's gaps in all, s | Pace | `pause_ms_max` |
|---|---|---|---|---|---|
| None: five spans of 17 s | | 55 to 133 | 1.6 to 2.9 | 100% | |
| 1 | 40.5 | 811 | 19.1 | 53% | **30** |
| 2 | 33.2 | 767 | 18.3 | 47% | 5,321 |
| 3 | 24.4 | 729 | 14.2 | 44% | 6,412 |
| 4 | 28.0 | 1,623 | 16.0 | 45% | 5,708 |
| 5 | 29.7 | 2,366 | 16.2 | 48% | 6,894 |

**So the pause misses its bar by far, and a snapshot costs 14 to 19 s.** While the second copy travelled, cutline took 2% of the cores, and the machines were idle for longer than usual. The ranks were waiting for messages.
This is probably what B1017 and B1037 saw.

**The cause is the queue that the copy builds.** A second run had ranks of 256 MB, and between snapshots we lowered the most that TCP may buffer for one connection (`net.ipv4.tcp_wmem`). A copy has eight connections. Each row is one snapshot.

| Buffer | L, s | Longest gap, ms | Pace | Time lost, s | Segments that a machine sent again |
|---|---|---|---|---|---|
| 4 MB, the default | 16.1 | 763 | 44% | 9.0 | 1,200 to 1,800 |
| 512 KB | 21.4 | 222 | 53% | 10.2 | 330 to 1,700 |
| 128 KB | 51.0 | **104** | **89%** | 5.7 | 180 to 360 |
| 4 MB again | 13.6 | 395 | 48% | 7.0 | 1,200 to 1,900 |

The span before the second row was noisy by itself. A copy that fills the link makes every round trip longer, and makes the link drop packets. A rank's dropped packet has none behind it, so it is sent again only after 200 ms or more.
We had [dismissed these queues](busy-coordinator.md) because they stayed under half a second, which is nothing to a heartbeat and much to a rank.

**What to build.** No fixed limit suits both this network and a fast one. The sender should keep the bytes in flight, over all its connections, so low that the round trip stays near its least value, which `TCP_INFO` gives.
It should let go in a restore, in a suspension, and when the ranks send nothing. The price is a longer L, and so more lost work. That has not been built. A job whose messages use another network than its copies should not be affected, but none has been run.

**The question for separate machines.** Does a copy that the kernel paces cost the ranks less in all, and not only less in each second, and can the sender find the rate from `TCP_INFO`?
One machine cannot say, since its nodes share cores and its links have no delay. Four machines of eight cores and a spare can.
