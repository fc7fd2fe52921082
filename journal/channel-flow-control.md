# Bounded memory, without hanging programs that count on buffering

**Problem.** Neither Open MPI nor MPICH limits what a libfabric provider has to buffer. Links must always be
drainable, or a marker waits behind data that nobody wants. And real programs send a great deal before anybody receives.

Two programs mark the ends (`tests/programs/channels/`, 4 ranks, one run each):

| | `flood`: 600 MB at a slow receiver | `eager`: 100,000 small and 200 x 60 KB, then the one that is awaited |
|---|---|---|
| Open MPI, TCP | a rank grows by 698 MiB | 3.2 s |
| Open MPI, shared memory | 0 MiB | hangs (killed after 15 s) |
| Ours, both media | 2 MiB | 1.5 s |

**Options.** Only the last was built. Unlimited buffering fails `flood`, and fixed credit fails `eager`, as the two
Open MPI rows show. Stretching whenever the receiver finds nothing to do fails a slow receiver that also waits for a
third rank. No local rule can tell that wait from a deadlock, so the rule is a price: credit doubles after a wait
that grows with the square of what is already held, and any match from that sender starts the wait again.

**Wrong guess.** At first only a thread that went idle stretched credit. A test that spun on a probe, and never went
idle, hung. Now every poll or probe that finds nothing counts, and time spent away from MPI does not.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### Messages and memory

- Up to 64 KiB, a message is copied before the call returns. It is sent at once if the sender has credit: 512 KiB for each peer, returned as messages are
  matched. A longer one is only offered, and moves when a receive asks for it. Every frame therefore has somewhere
  to go, and no marker is ever stuck behind a message that nobody wants yet.
- In a job of over 128 ranks, the senders to one rank share 64 MiB of credit. Each begins with 64 MiB divided by the
  job's ranks, and at least 1 KiB. Once a message of its has been matched, the divisor is the number of senders that the
  receiver has heard from. Credit is never taken back, so at 64,000 senders the sum can reach 460 MiB. A sender with any
  credit left may begin one more message, of up to 64 KiB.
- A slow receiver holds its senders back. A receiver that *waits* while a starved sender's messages lie untouched
  doubles that sender's credit, since what it wants may be behind them. It waits 16 ms for that when it holds 16 MiB,
  1 s at 128 MiB and 16 s at 512 MiB. So programs that count on buffering run, and the cost grows with the root of
  the longest wait.
- A node's rings take at most about 4.5 MiB for each rank, up to 256 ranks, and only if every pair talks. A TCP link keeps
  up to 4 MiB until it is acknowledged. A rank has one descriptor for each peer that it has talked to, except those behind the proxy.
- A record that piles up in a rank, 128 MiB before its checkpointer or 256 MiB before its disk, aborts that snapshot.
