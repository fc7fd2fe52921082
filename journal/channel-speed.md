# The speed of the channels

This is the first round. [The second](channel-overhead.md) built both of the things that were not tried here.

**Measure.** `crates/rank/channel/benches/speed.c` under `cutline run --interval off` and under Open MPI 4.1.4 (`ob1`),
alternating, five runs each; the median is given. A 32-core VM, shared with other work (load 50-100), nothing pinned.
Runs fall into a fast and a twice slower mode, for both alike, so differences under 20% mean little.

| | Shared memory | Stock | TCP, loopback | Stock |
|---|---|---|---|---|
| One way, 8 B (µs) | 0.55 | 0.37 | 4.67 | 4.50 |
| 1 KB | 0.95 | 0.85 | 4.76 | 4.62 |
| 15 KB | 3.29 | 2.22 | 8.65 | 8.77 |
| 128 KB | 13.9 | 7.4 | 38.4 | 34.3 |
| 1 MB | 90 | 69 | 241 | 148 |
| 8 B messages (million/s) | 4.6 | 10.3 | 0.33 | 0.33 |
| 1 MB, streamed (GB/s) | 12.7 | 15.6 | 3.9 | 4.9 |

Short messages are level with stock over TCP, and take 1.1-1.5 times as long through shared memory. Long ones miss:
streaming reaches 0.8 of stock, and a single 1 MB over TCP 0.6. Stock copies once between neighbours where we copy
twice. Over TCP we copy once more on each side: to keep a frame for a new connection, and to take it whole.

**What helped**
- *A keeper that lets go.* It came back at once while there was more to send, and went ahead of the program at the lock.
  A profile showed it sending two thirds of a stream while the program yielded. It now always pauses between rounds,
  and leaves when the program polls. Streaming over TCP went from 1.9-2.8 to 2.7-4.2 GB/s, and writes of 256 KiB
  instead of 128 brought 3.6-5.1.
- *Plain queues first.* Keeping every receive in a B-tree took a fifth of the time of a stream of short messages.
  Now only entries that a search has passed over are sorted. With a lock of one atomic operation instead of two,
  the rate went from 3.5 to 3.8-6.0 million a second.

**What did not**
- 8 B latency, median of 41 runs, against 498-507 ns as it is and 360 ns for stock: no `pause` while spinning 510;
  link-time optimisation 504; prefetching the writer's next line 491; the reader's too 508. I had been sure of the prefetch.
- Pieces of 4, 8 or 16 KiB in a ring instead of 32: 15 KB took 2.9, 3.0 and 3.3 µs at best, but streaming fell to 8.6, 9.8
  and 11.1 GB/s. A size that depends on the message might have both.
- Acknowledging every 1 MiB instead of 256 KiB, writes of 512 KiB, and frames that fit the loopback's segments: no
  gain that stood out of the noise.

**Not tried.** Sending long messages from the program's buffer and completing them on acknowledgement, which would
save the sender's copy but make it wait for the receiver. Coalescing short messages, which needs a timer far finer than
the keeper's rounds if the last of a burst is not to wait.

**Many peers.** All to all among 256 ranks, 16 KB each, on 16 cores: 275 descriptors and 4.4 MB of rings a rank. The first
round, which makes the links, took 1.5 s on one node and 2.1 s on four; later rounds 0.15-0.33 s.

**Bad networks.** The traffic example, 8 ranks on 4 nodes, in a namespace with nftables; the checksum was the same each time.
Undisturbed 11.5 s; all packets dropped for 3 s, 14.9 s; for 10 s, 21.8 s; bursts of resets (693 connections in all the runs),
18.3 s; 1% loss at an MTU of 1500, 51 s.
