# A proxy on each node

**Problem.** With one connection for each pair of ranks, 4 x 128 ranks that all talk to all took no first step in 100 s on 32 cores,
and 500 x 128 would need 8 million sockets a node. Nor could a rank use a fast network: libfabric pins memory, which a clone copies
inside the pause. [docs/design/channels.md](../docs/design/channels.md#the-proxy) describes what was built.

All times are from three runs on a quiet 32-core virtual machine, over loopback, by `scripts/scaling/links.py`. Nothing has been
timed between separate machines, or on a real fabric.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Rings | One each way between a rank and its proxy | A ring for each pair gives each its own flow control for nothing, but memory then grows with the pairs. |
| Addressing | 16 bytes behind the payload, so the proxy uses a rank's ring and socket code as it is. A message of 8 bytes still fills one cache line. | A wider header would have changed the record. |
| A receiver that stops | Queues, bounded by credit that the receiving rank returns | Leaving the connection unread would hold up other pairs' markers. |
| A broken connection | Mended, as between ranks | A restore was planned. The socket code already numbers and keeps its packets, and a survivor that reported the break would take a dead node's blame. |
| A lost datagram | Its receiver stops after 20 s, and the job is restored | Errors in sending also come from a dead peer, and a lost last datagram brings none. |
| Which pairs get a direct link | Those that prove busy | A rank's first 32 peers are those of start-up. Not built. |

## Direct links, the proxy, or both

| Seconds | Direct | Proxy | Mixed |
|---|---|---|---|
| Climate example, 4 x 8 ranks, no core for the proxies | 2.28-2.80 | 3.03-3.64 | 2.15-2.52 |
| LAMMPS, likewise | 4.21-4.68 | 8.65-11.06 | 4.43-4.59 |
| Uneven traffic, 4 x 4, cores to spare | 4.66-5.17 | 4.29-4.48 | 4.67-5.05 |
| One step of all to all, 4 x 32 | 1.75-2.06 | 1.72-1.98 | |
| 4 x 64 | 3.63-3.78 | | 2.12-2.31 |
| 4 x 128 | none in 100 (one earlier run) | | 2.92-3.07 |

The proxy alone was the first default for large jobs (2e0722cc), and `--links proxy` still gives it. It lost: models fill every core, and LAMMPS
then takes over twice as long. Mixed links were level with direct ones on both models. So jobs up to 4 x 32, where starting costs the same either way, keep direct links and
have no proxy, and larger ones are mixed. The threshold of 4,096 pairs lies between the two sizes that were measured, and was not tuned further.

## What each change gained

| Change | Before | After |
|---|---|---|
| Direct links for busy pairs: LAMMPS | 8.65-11.06 s | 4.43-4.59 s |
| The proxy keeps 64 MiB of freed heap: page faults in `pairs` | 183,000 | 20,000 |
| The same: 1 MB streamed; the two were timed on separate occasions | 1.8-2.0 GB/s | 2.7-3.3 GB/s |
| The same: a transpose of 8 MB a rank on 2 x 8, which takes direct links 10 ms | 46-59 ms | 33-37 ms |

## Against the targets

"Directly" is cutline's direct links for TCP, and Open MPI's `mtl_ofi` for libfabric's tcp provider.

| | Must | Aim | Proxy over TCP | Over libfabric's tcp |
|---|---|---|---|---|
| 4 x 128: first step over stock's | 1 | 0.5 | No ratio: stock Open MPI, told of four hosts, failed after 10-11 s each time, for a cause that was not traced | not run |
| Then snapshots and two losses | right | | right, three times (at 2e0722cc) | not run |
| Added latency at 8 B | 1.5 µs | 0.7 µs | 0.7 (-0.3 to 2.5) | **3.2** (2.0 to 3.7) |
| Bandwidth at 1 MB | 0.8 | 0.95 | 0.86 (0.82 to 1.14) | **0.33** (0.31 to 0.41) |
| Million messages a second through one proxy | 2 | 5 | 3.3 (3.2 to 3.9) | 4.2 (3.6 to 4.9) |
| Uneven traffic over stock's through shared memory, start included | 1.12 | 1.03 | 1.04 (1.00 to 1.06), at about 22,000 messages a second for each rank | not run |

## Why libfabric's figures miss

`strace` and `perf` on both proxies showed three causes. All of this is libfabric 1.17's `tcp;ofi_rxm` over loopback, and says nothing of a real fabric.

- Every datagram of 64 KiB had a handshake of three more messages, since `ofi_rxm` sends only 16 KiB unasked. Four frames now share a datagram, and are put together in its registered buffer.
- A queue that can be waited for costs this provider a `write` at every completion, before it is reported, and a `read` afterwards. Open MPI's queue has no descriptor, since it never sleeps.
- Each turn asked `epoll` for sockets that carry only greetings. Now every 32nd does.

`examples/network/pairs.c` on two ranks of a quiet EPYC; the median and range of five runs, or of three for the last two rows. The provider's own figures were 13.7 µs and 3.8 GB/s in that last series, so its range is wide.

| | One way, 8 B (µs) | 1 MB streamed (GB/s) |
|---|---|---|
| The provider's own, under Open MPI | 10.5 (10.0-12.6) | 4.9 (3.4-5.4) |
| Before (40a6da01) | 14.9 (14.7-15.6) | 1.3 (1.2-1.5) |
| **Longer datagrams, and less `epoll`** | **15.3** (13.9-16.9) | **2.0** (2.0-2.1) |
| And no descriptor (`CUTLINE_FABRIC_POLLS`) | 13.6 (10.4-18.3) | 1.9 (1.4-2.5) |
| No handshake (`FI_OFI_RXM_EAGER_LIMIT=300000`), with the descriptor | 14.9 (14.6-15.0) | 2.4 (2.3-3.9) |
| Neither | 12.1 (11.6-13.7) | 3.0 (2.7-3.6) |

**Both bars are still missed:** 4.8 µs are added on this machine, and the bandwidth is 0.41 of the provider's. I had expected `epoll` to matter, and it did not.

The last row comes near both, and is not the default. It tunes for a provider that nobody should choose, since plain TCP does better, and a proxy without a descriptor has to wake every 100 µs.

What stands in the way of the bandwidth is that one thread both copies a frame out of the ring and hands it to the kernel. 256 KiB take it 130 µs, of which the provider's own pace accounts for 53. Sending from
the ring itself would hold that ring until the other node has answered, and so hold up the rank's markers to every other peer. It would take rings whose frames can be freed out of order. Neither that nor a second thread was built.

## What went wrong

- **Sending at once to a rank that had not reached `MPI_Init`.** It cannot record the frame, so no audit balanced until it arrived. Direct links never
  did that, because nobody answers for such a rank. Only the MPI tests, run through the proxy, showed it. The receiver's proxy now answers a call first.
- **A stopped proxy hung the job.** I took the watchdog to cover all children, but it leaves stopped ones alone, since programs stop their own.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### The proxy

A connection for each pair of ranks is too many when all talk to all. So a large job has one more process on each
node, `cutline-proxy`, with one connection to each node that its ranks talk to. `--links auto`, the default, starts it
if the ranks of one block, times all other ranks, are more than 4,096. `--links direct`, `proxy` and `mixed` choose by hand.

    rank --ring--> proxy --one connection for each pair of nodes--> proxy --ring--> rank

The proxy lives for one incarnation and is in no image. To the cut it is part of the link. Its connections are made,
proved and mended as those between ranks are.

Except with `--links proxy` or a fabric, a rank also gets connections of its own to up to 32 busy peers. A pair is busy when its last 256 frames
were at least one in 64 of those that the rank passed through the proxy meanwhile, and both ranks must find so. So a halo exchange
soon goes directly, and a transpose among hundreds stays with the proxy. A pair keeps its connection until the next restore.

Nothing that pairs share ever waits for one pair, so a rank that has stopped reading holds up no marker for another. The proxy queues what
a rank's ring will not take. Credit for each pair, which the receiving rank returns, bounds those queues:

| What | Size |
|---|---|
| A rank's rings to and from the proxy | 1.1 MiB |
| What a pair may always have on its way | 4 MiB divided by the job's ranks, from 1 to 256 KiB. Markers need no credit. |
| What a sender's pairs may borrow beyond that | 4 MiB together, and 2 MiB each |

| If the proxy | Then |
|---|---|
| dies, or finds a wrong length or number | The job is restored. If that happens again, the node's ranks move to a spare. |
| is stopped by a signal | It is killed after `--rank-timeout`. |
| gets a batch system's notice | It carries on, since the last snapshot needs it. |

These are medians of three runs over loopback, on a quiet machine with 32 cores. [The journal](proxy.md) has the ranges.

    scripts/scaling/links.py target/release/cutline pairs:2:16:direct,proxy,mixed,ofi lammps:4:32:direct,proxy,mixed \
        first:4:256:direct,auto first:4:512:auto

| | `direct` | `proxy` | `mixed` | `--fabric ofi:tcp` |
|---|---|---|---|---|
| One way, 8 B | 8.8 µs | 9.5 µs | 9.0 µs | 14.9 µs |
| 1 MB, streamed | 3.2 GB/s | 2.9 GB/s | 3.1 GB/s | 1.5 GB/s |
| Messages a second, 8 pairs | 3.8 million | 3.3 million | 5.1 million | 4.2 million |
| A transpose of 8 MB a rank, 2 x 8 ranks | 9.9 ms | 35 ms | 9.4 ms | 64 ms |
| LAMMPS, 4 x 8 ranks on all the cores | 4.5 s | 10.1 s | 4.5 s | |
| A whole job of one all-to-all step, 4 x 64 ranks | 3.7 s | | 2.2 s | |
| The same, 4 x 128 ranks | | | 3.0 s | |
