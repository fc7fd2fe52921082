# The copy's window

**The problem (B2781).** The second copy filled the queue before the slowest link, and the ranks' messages waited behind it, or were dropped and waited 200 ms.
Closely coupled ranks lost about the time that their node's bytes took on the link. [Pacing the sender](copies-delay-messages.md) had not cured that.

**The choice.** The receiver bounds what each connection may have in flight, by `TCP_WINDOW_CLAMP`, which needs no root. The bound for a whole copy is

    its best rate over 12 ms or more  x  (two round trips + 0.25 ms)

and at least three packets for each connection. The code is in `crates/node/net/src/window`. A piece that a restore waits for has no window, nor have local nodes.

## What was tried

The model has four nodes of seven ranks on one quiet machine, each behind its own queue and a switch's. The variants took turns within a job. Cells give the pause in ms / C in s / L in s, for one or two snapshots.
"Close" ranks meet every millisecond, and "loose" ones every 11 ms. Nodes have 378 MB at 1 Gbit/s, and 2.3 GB otherwise. Stores are in memory. The jobs checked every message, but not their checksums.

| | 1 Gbit/s, close | 1 Gbit/s, loose | 10 Gbit/s, close | 10 Gbit/s, loose | No limit, close |
|---|---|---|---|---|---|
| No window | 2,333-2,395 / 2.8-3.1 / 4.2-4.5 | 482-955 / 0.8-1.3 / 4.1-4.6 | 120-135 / 2.6-2.8 / 4.3-5.2 | 185-300 / 1.4 / 5.5-8.8 | 37-41 / 1.2-1.4 / 3.9-8.2 |
| The window alone | 65-98 / 1.2-1.6 / 4.7-4.8 | 81-96 / 0.5 / 4.4 | 54-60 / 2.0-2.2 / **11-13** | 218-428 / 1.8-1.9 / **10** | 28-54 / 1.4-1.6 / **10** |
| With 4 MB of `SO_SNDBUF` | 80-96 / 1.1-1.2 / 4.3-4.7 | 81-144 / 0.4-0.6 / 3.5-4.1 | 28 / 2.0 / 4.2 | 501 / 1.6 / 4.5 | 43 / 1.3 / 3.9 |
| The same with 0.1 ms for 0.25 | 53-109 / 0.9-1.0 / 4.1-5.4 | 89-93 / 0.5-0.6 / 3.2-3.6 | 176 / 2.1 / 4.2 | 501 / 1.6 / 4.5 | 48 / 1.3 / 4.0 |
| With a sender that the link wakes | 72 / 1.8 / 5.6 | 77-162 / 0.6-0.7 / 3.9-4.2 | 44 / 1.8 / 3.7 | 709 / 1.8 / 4.4 | 89 / 1.5 / 3.6 |

**Why a window alone was slow.** An earlier trial had met that too, and left it untraced. The kernel sizes a sender's buffer by its congestion window, which a small receive window keeps small.
`ss` showed 180 to 250 KB. A sender that works in doses can hand over only that much every 16 ms. A large `SO_SNDBUF` cures it, but most kernels allow only 425 KB without root, which would hold eight connections to 210 MB/s.
So at first the link woke every sender, since the two cures seemed to cost the same. [A later trial](#what-the-window-costs-loose-ranks) favoured the buffer, which is now used wherever the machine allows it.

**What the window does not cure.** The pause is the sum of all gaps of 10 ms or more. A loose rank that is 10 ms ahead of its neighbour waits that long, so those jobs "pause" for 15 ms a second even at rest.
A trace of each core showed that their gaps in a snapshot come from cores that lose unlike shares to the saving threads, and not from the network. At 10 Gbit/s they were longer with the window than without, when the copy was as quick.
At 1 Gbit/s the model's switch cuts every packet into frames, and handling those took 15% of the cores. A real card joins them again.

## What the window costs loose ranks

Two nodes of 8 x 1 GB at 10 Gbit/s, with stores in memory, on the quiet machine. The builds took turns, with two or three snapshots in a job.

| | Jobs | Pause, ms | C, s | L, s |
|---|---|---|---|---|
| Close, d929322e | 1 | 299 to 312 | 7.7 to 9.2 | 12 to 23 |
| Close, with the window | 1 | 23 to 60 | 4.6 to 6.0 | 9 to 11 |
| Loose, d929322e | 2 | 255 to 452 | 3.2 to 3.8 | 14 to 21 |
| Loose, with the window | 4 | **1,427 to 3,778** | **4.7 to 7.7** | 10 to 17 |

The link woke the senders in those jobs, and the threads took as much of the cores as before. Six variants then took turns in two jobs of four nodes with 7 x 400 MB, twice each.

| At 10 Gbit/s | Loose: pause, ms | Pace, % | C, s | L, s | Close: pause, ms | C, s | L, s |
|---|---|---|---|---|---|---|---|
| No window | 174-186 | 81-85 | 1.7-1.8 | 9-12 | 244-308 | 3.1-4.7 | 4-12 |
| The link wakes the sender | 702-1,277 | 52-59 | 2.2-2.3 | 4.7-5.2 | 105-212 | 2.5-2.6 | 4.5-4.6 |
| **The same, bound to a core** | 900-926 | 52-57 | 2.1-2.4 | 4.4-5.7 | 63-94 | 2.4-2.5 | 4.3-4.4 |
| **Doses, and a large buffer** | 509-605 | 57-62 | 1.9-2.2 | 4.4-5.6 | 64-77 | 2.3-2.4 | 4.5-4.6 |
| Bound, with 0.8 ms for 0.25 | 786-817 | 55 | 2.0-2.2 | 4.3-4.8 | 72-88 | 2.5-2.6 | 4.3-4.4 |
| Doses, with 0.8 ms | 949-1,002 | 53-54 | 2.1 | 4.4-4.5 | 79-81 | 2.5 | 4.4-4.5 |

The two in bold are kept: doses where `net.core.wmem_max` allows the buffer, and the bound sender elsewhere.

**Our guess was wrong** that small packets, handled on a few cores, were the cause, for a larger window did not help. The loose ranks' pause follows their pace ([B3601](bugs/bug-3601-loose-ranks-wait-for-each-other.md)).
Without the window the copy lost packets and took twice as long, so it took less in each round. Here the store is in memory, and keeps up with anything. The next thing to try is to hold all saving to a fifth of each core:
a minute more of L costs only as much goodput as a second of C. That would miss the bar for L, and by the first row it would still miss 100 ms.

## Why it follows the best rate

| Rule | Why not |
|---|---|
| A fixed window | 8 KB a connection suits 1 Gbit/s, and throttles anything faster or further. |
| The latest rate times the round trip | It sinks to nothing whenever the round trip is longer than expected, and each connection's share wanders. |
| Grow while a larger window is faster | Behind a shared uplink that is always so for each copy, and together they fill the queue. |
| Follow the measured delay | The receiver's own measure includes delayed acknowledgements, so it is longest when the link is idle. |
| Share it among the busy connections only | Built first. After a stall all of them started again with the whole window each, which is nine times too much. |

Only the last of these was run. The best rate never falls, so the window cannot sink, and it stops growing when the link is full. An uplink that is shared four ways gives a queue four times as long, which is about a millisecond.

**The round trip** is the kernel's mean, but at most three times its least. The mean alone was 1.5 ms on a busy machine whose least was 0.08, and the window was then four times too large.

**Others' traffic starved it.** With ranks that fill the link by themselves, a snapshot took 36 s for 7. So a copy that gets less than a quarter of its best rate doubles its window every half second, for as long as that makes it 1.4 times faster.
The same job then took 9 and 15 s. Both were timed on a busy machine. That was not enough: behind a queue that is full from the first byte, the best rate is itself the starved one
([B3661](bugs/bug-3661-a-copy-crawls-behind-a-full-queue.md)). So a copy under 60 MB/s does the same. Copies that share an uplink which leaves each of them less than that fill its queue, as they did before.

**The kernel forgets the bound,** not only when a read makes it tune the buffer, but also when the packets grow. That happens with every connection's first full packet, while the reader may be asleep. A test showed a window of 2 MB.
So the first 64 KB are read at once, and the bound is set again after each read. With jumbo frames a trial still saw it lapse about once in 20 MB, on one connection and until its next dose.

## On separate machines

**The question,** written before they were borrowed. The model has no delay, no large packets and no unsteady round trip. Does the window still fill such a link, and does it shorten the ranks' waits there? Four machines of four cores can say.

They were virtual, with three loose ranks each, and were held for eight minutes. Their network is a tunnel that uses their own cores, with packets of 60 KB and a least round trip of 0.6 to 1 ms.
Each row is one job, whose checksum was right, and the two variants took two turns each. At rest the longest gaps were 18 to 70 ms, and they added up to as much as 200 ms a second, so the pause itself is void here.

| Without the window; with it | Longest gap, ms | Pace, % | C, s | L, s |
|---|---|---|---|---|
| As it is, 904 MB a node | 89-101; 42-70 | 65-75; 66-71 | 1.6-3.3; 1.8-2.5 | 6.5-9.7; 5.1-8.4 |
| Held to 500 Mbit/s, 350 MB | 284-355; **30-46** | 34-36; **86-92** | 3.7-4.1; **0.5-1.0** | 5.8-6.2; 5.7-6.6 |
| With 20 ms more in a round trip, 500 MB | 105-275; 65-109 | 74-80; 78-81 | 1.3-1.6; 1.1 | 6.1-6.4; 5.3-5.6 |

So the window fills each of these links. It gains much where a link is the limit, and nothing where the tunnel's processor time is.
