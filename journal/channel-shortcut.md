# Short messages within a node

This is the third round, after [the first](channel-speed.md) and [the second](channel-overhead.md).

**Problem.** Through shared memory a short message took up to 2.1 times stock Open MPI's time, and came at 0.45 of its rate. The bars are 1.2 and 0.9. Both earlier rounds
had steered by the clock on a busy machine, and had found that nothing helped.

## Where the time went

This round counted instructions instead, by stepping one rank with `ptrace` while its peer ran freely. The counts are exact on any machine. Open MPI 4.1.4, 8 bytes:

| Instructions | Stock | Before | Of which Open MPI's own | After |
|---|---|---|---|---|
| `MPI_Send` | 476 | 1,218 | 332 | 550 |
| `MPI_Recv`, with the message there | 1,010 | 2,492 | 660 | 1,537 |
| `MPI_Isend` and its wait | 529 | 1,810 | 580 | 546 |
| `MPI_Irecv` and its wait | 801 | 1,560 | 634 | 1,210 |
| `MPI_Allreduce` of two ranks | 1,839 | 3,419 | 1,533 | 2,781 |
| A poll that finds nothing | 203 | 814 | 228 | 844 |

**The floor** is one cache line from core to core. Two threads that do nothing else take 161-207 ns for that on a Xeon (Ice Lake), and 283-315 ns between the complexes of an
EPYC. A frame of 8 bytes already took one line, as stock's does. So the gap was all in instructions, and in stalls of the sender:

- Each message took the lock four times, and each stay ended by looking for a dozen kinds of work that were not there.
- Each send ended in a fence, for the sake of a receiver that might be falling asleep. That stalls the sender until it owns the line on which the receiver is spinning.
- Open MPI's layers for libfabric cost as much as all of stock's way.

## What was built, and what each part gains

`tools/bench/programs/messages.c` and `crates/rank/channel/benches/speed.c`, on a quiet EPYC with 32 virtual cores, in turn with stock. Each figure is the median of five runs on
two ranks, or of three on eight, over stock's time. Each of the last four rows is the whole design less that one part.

| | Round trip, 8 B | Stream, 8 B | Stream, 1 KB | `Allreduce`, 2 ranks | `Alltoall` of 8 B, 8 ranks |
|---|---|---|---|---|---|
| Stock, in µs | 0.84 | 7.6 | 24 | 0.47 | 3.4 |
| Before (40a6da01) | 1.58 | 2.85 | 1.34 | 1.54 | 2.61 |
| **All of it** | **0.98** | **1.14** | **0.77** | **0.97** | **1.24** |
| Without remembered sends | 1.18 | 1.84 | 1.52 | 1.10 | 1.81 |
| With the fence | 1.04 | 1.36 | 0.82 | 1.12 | 1.24 |
| Without the brief wait | 1.18 | 1.16 | 0.78 | 0.98 | 1.24 |
| Without prefetching | 1.00 | 1.47 | 1.06 | 1.21 | 1.55 |

Two virtual cores may or may not lie in one complex, anew in each run, and that halves or doubles a short message's time for stock and for us. So differences under
a fifth mean little here, and so does any ratio from three runs on two ranks: such a series gave 2.08 for the round trip, with stock's median in the fast mode.

- **The shortcut** (`shortcut.rs`) calls the ring directly, and gives way at anything unusual. It has nothing to follow up. It leaves a message in the ring when no
  receive is posted, since one is usually about to be. By itself it took `MPI_Send` from 1,218 instructions to 759, and `MPI_Recv` from 2,492 to 1,689.
- **Remembered sends** (`known_sends.rs`). Open MPI turns a communicator, a rank and a tag into an address and two words. We note what it made of them, and the next such
  send goes straight to the ring. A nonblocking one returns the finished request that Open MPI's own transport returns. Working the words out ourselves would have tied us to each version's layout of tags.
- **No fence while the receiver spins.** The receiver pays instead: its first sleep after spinning lasts 50 µs at most, and it goes on polling a ring for a while after it has
  stopped watching it. `membarrier` would make that exact, but would interrupt every other rank, and a process's registration for it is the program's to see.
- **A brief wait at the rings,** for the first two polls of a blocking call, and at one ring alone if only one receive is posted.
- **Prefetching.** The writer asks for the lines after the next, and fills a frame's first line last. The first round had found no gain, since it asked for the very line that the reader polls.

The wait at one ring alone came after that table, and was not timed by itself.

## Where it ended

The same kind of machine, 40a6da01 and 7321e5cc in turn. `cutline bench messages`, three times with five runs each, gave a rate of 0.35, 0.44 and 0.34 of stock's before, and
**0.89, 0.75 and 1.02** after. So the rate lies at its bar of 0.9, and not safely over it. Nothing moved over TCP. From `speed.c`, time over stock's, before and after:

| | 2 ranks, 9 runs | 8 ranks, 5 runs | 16 ranks, 5 runs | 32 ranks, 3 runs |
|---|---|---|---|---|
| Round trip, 8 B | 1.20, **1.08** | | | |
| `Allreduce`, 8 B | 1.41, **1.07** | 1.94, **1.05** | 3.19, **2.18** | 3.87, **2.82** |
| `Allreduce`, 1 KB | | 1.02, **0.73** | 1.12, **0.80** | 1.55, **0.90** |
| `Alltoall`, 8 B | | 2.80, **1.38** | 1.64, **1.23** | 1.78, **1.17** |
| `Alltoall`, 1 KB | | 1.30, **0.79** | 1.49, **0.91** | 5.92, **3.16**; earlier 1.65, 1.29 |
| Halo, 1 KB | | 1.31, **0.78** | 1.28, **0.89** | 1.64, **1.21** |
| Halo, 16 KB | | 0.71, **0.71** | 0.77, **0.76** | 0.82, **0.93** |
| Halo, 256 KB | | 0.94, **0.96** | 1.12, **1.06** | 1.22, **1.33** |

Crowds lost nothing: 24 ranks on two cores took 0.75-0.83 of their former time, and four ranks beside two busy loops 0.91-0.98.

## What stands in the way

- **The worst gap is now an `Allreduce` of 8 bytes on 16 ranks or more,** and its cause was not found. Both use recursive doubling, and a round takes us 1.7 µs, no less than with 1 KB, where stock's takes 0.8.
  The lock, below, would explain part of it: the line out and the line in travel one after the other, and not together. That is a guess.
- **The rate's aim of 1.5.** The receiver is the limit, and Open MPI's own part of a nonblocking receive is 634 instructions of stock's 801. Getting under that takes requests of our own
  making, with Open MPI's rules for waking their waiters. That was not built: a mistake there is a wrong answer, and it would have to be made again for each version.
- **The lock.** Its exchange also waits for the last frame to leave the core, so sends to several peers do not overlap. A lock that is biased to one thread needs `membarrier`.
- **A poll that finds nothing** is still four times stock's.
- **Long messages are copied twice.** With all 32 cores busy, halos and transposes of 256 KB take 1.3-1.45 times stock's time; on 8 ranks they are level. `process_vm_readv` would fit the cut, since a sender's
  buffer does not change until its send completes. It was not built.
- **MPICH and threaded programs** get the shortcut, but no remembered sends.
