# On separate machines, the second copy delays the ranks' messages (B2781)

**Where this stands.** [A window](the-copys-window.md) has since cured it. Before that, a sender that slows its copies down was built and measured, and is [set aside](#why-it-was-set-aside). It removed nineteen in twenty of the ranks' waits of over 200 ms.
But it tripled L, gained no clear goodput, and still missed the bar of 100 ms. Its code is in a10a413a, and reverting 4d936199 brings it back.

## The cause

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

## What the kernel offers

**The question for separate machines.** Does a copy that the kernel paces cost the ranks less in all, and not only less in each second, and can the sender find the rate from `TCP_INFO`?
One machine cannot say, since its nodes share cores and its links have no delay. Four machines of eight cores and a spare can.

A trial build set one socket option for each snapshot, and read `TCP_INFO` every 64 ms. The ranks had 128 MB, the kernel used BBR, and the least round trip was 0.6 to 1.3 ms. Each row is one snapshot, and the ranges are over the four machines.
The round trip is the median, over all looks, of the lowest smoothed value among a machine's connections. This run's results were not checked.

| Option | L, s | Longest gap, ms | Pace | Time lost, s | Round trip, ms | Looks with packets sent again |
|---|---|---|---|---|---|---|
| None, the job's first snapshot | 12.8 | 758 | 59 to 64% | 5.4 to 5.7 | 8 to 12 | 77 to 97% |
| None | 7.0 | 467 | 59 to 64% | 2.6 to 3.1 | 8 to 11 | 85 to 90% |
| `TCP_CONGESTION` of Reno | 6.4 | 304 | 59 to 76% | 2.1 to 3.0 | 7 to 10 | 84 to 98% |
| `IP_TOS` for bulk traffic | 6.7 | 335 | 54 to 73% | 2.0 to 3.6 | 7 to 13 | 81 to 98% |
| `SO_MAX_PACING_RATE`, 100 MB/s for the machine | 12.2 | 420 | 85 to 91% | 1.2 to 2.0 | 7 to 11 | 2 to 3% |
| 60 MB/s | 19.9 | 191 | 82 to 90% | 2.1 to 3.7 | 10 to 16 | 0 to 2% |
| 40 MB/s | 28.4 | **76** | 90 to 96% | 1.3 to 2.8 | 14 to 15 | 0 to 1% |
| 25 MB/s | 45.2 | 107 | 91 to 92% | 3.5 to 3.9 | 19 to 20 | 0% |

**Our plan was wrong: the round trip grows as the copy slows down.** We had meant to keep it near its least value, as LEDBAT does. The likely reason is that the receiver reads in [doses](ring-and-doses.md), and its kernel holds back
acknowledgements until then. Lost packets, on the other hand, tell a full link from a free one at a glance. The few at low rates came in bursts of 0.2 s, and the longest gaps came with those.

Three more were tried only on one machine, between network namespaces behind `tbf` at 800 Mbit/s. It was too busy for the ranks' pace to mean anything. Its kernel had neither `netem` nor a congestion control that yields to delay.

| Option | L, s | Why it lost |
|---|---|---|
| None | 3.1 to 6.5 | |
| A rate that falls while the round trip is 3 ms over its least | 19 | One of the two senders sank to its floor of 16 MB/s on an almost empty link, and still saw 4 ms. |
| `TCP_NOTSENT_LOWAT` of 16 KB | 6.9 | It halved the rate, probably since the sender too works only in doses. It does not bound what is in flight. |
| `SO_SNDBUF` of 32 KB | 14.5 | It cut the rate to a fifth, and a socket cannot go back to sizing its own buffer. |

## The sender that was built

- When a node's copies lose over 1% of their packets in three looks in a row, the kernel paces them to a sixth of the best rate that they have had, but to 25 MB/s at least.
- The limit lasts from one snapshot to the next. It rises again, and goes after ten minutes of copying without such losses.
- It does not apply in a restore, in an urgent or relayed snapshot, or when the ranks have sent nothing for 2 s. Nor does it while the node repairs a commit, or replaces a late copy.
- A connection whose least round trip is under 100 µs is left alone. Between namespaces it was 9 to 34 µs, even under heavy load.

Other machines then ran b41065e5 and 79643a64 by turns, with ranks of 256 MB. Each row is one job, with three snapshots and 10 s of rest around each. The last two had no spare. All files and checksums were right.
Waits are counted as the quarters of a second in which any rank began one. The time lost is by the messages sent, against the pace of the rests before and after.

| Build | L, s | Longest gap, ms | Waits over 200 ms | Pace, % | Time lost, s | Longest gap in the rest before, ms |
|---|---|---|---|---|---|---|
| New | 67, 53, 54 | 267, 501, 210 | 3, 5, 1 | 88, 80, 90 | 8.4, 10.7, 5.8 | 35, 39, 35 |
| Old | 25, 44, 20 | 448, 551, 497 | 30, 81, 36 | 73, 40, 44 | 7.0, 27.0, 11.9 | 87, 197, 149 |
| New | 99, 94, 90 | 250, 168, 225 | 3, 0, 2 | 97, 83, 89 | 3.2, 16.0, 9.6 | 126, 100, 127 |
| Old | 32, 26, 22 | 831, 685, 300 | 51, 42, 29 | 54, 59, 57 | 15.1, 11.0, 9.9 | 148, 140, 125 |
| Old | 36, 19, 25 | 739, 389, 508 | 58, 28, 28 | 42, 61, 54 | 21.3, 7.8, 11.7 | 91, 149, 112 |
| New | 99, 92, 84 | 152, 166, 303 | 0, 0, 2 | 80, 88, 99 | 20.3, 11.2, 0.5 | 62, 113, 68 |

**These machines were noisy.** With no snapshot open, the pace ranged from 1,100 to 2,200 messages a second, and gaps often passed 100 ms. So the time lost is known only to several seconds, and they could not have shown the bar met.

| Goodput lost at the best interval, with a failure every six hours, and without R | Old | New |
|---|---|---|
| By the mean time lost and L | 3.7% (13.6 s, 28 s) | 3.3% (9.5 s, 81 s) |
| By their medians | 3.4% (11.7 s, 25 s) | 3.4% (9.6 s, 90 s) |

One more job was suspended during a slowed copy, was resumed, and lost a machine during another. Its files and checksum were right. The suspension's own snapshot took 18.5 s, and the restore 8.5 s.
That job showed a node slowing down while the commit was being repaired. a10a413a lets go during a repair, which has only been tested in a table.

## Why it was set aside

The ranks' waits are clearly fewer and shorter. But a slower copy costs less in each second and lasts longer, and the two nearly cancel. Here that may be because the tunnels need the ranks' cores for every byte, at any rate.
Against that stand these costs:

- `cutline snapshot` takes three times as long, and a suspension more often has to finish an open snapshot first.
- The best rate is judged from a copy's first moments. Like machines chose limits from 25 to 68 MB/s, and the lowest sets L. That spread is close to the factor of three at which the coordinator takes a copy for late, though it never did.
- On a fast network that drops packets, it would slow copies sixfold on no evidence that the ranks gain. No such network has been measured.

## What to try next

- **A shorter wait for a rank's lost packet.** Most long gaps are just over 200 ms, which is TCP's least timeout. `TCP_RTO_MIN_US` of Linux 6.15 lowers it for one socket, and would cost no L. We have not tried it.
- **The same comparison on quiet machines with real network cards,** with rests of a minute. A rate that all nodes agree on, such as their median, would shorten L.
