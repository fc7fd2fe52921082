# What a snapshot costs the rank

**Problem.** After a plain clone the program copies each page as it first writes to it, at 3 µs for 4 KiB: five to ten `memcpy`s
of its state. The bar is four, with at most half the state held twice.

**Five designs** were built side by side in one small program (`crates/rank/image/designs.c` in 7282694, removed in 1cd3ba1). Eight ranks
rewrite 512 MB each without rest, and drain through pipes at a set rate. A quiet 32-core EPYC; medians of three runs, in ms for each
snapshot; one `memcpy` by all ranks at once takes 115 (92-185). After the plus is the time that it takes to make huge pages again, which is
background work. With 8 cores the ranks leave none for anything else.

| | Pause | 2 GB/s, 32 cores | 2 GB/s, 8 cores | 0.4 GB/s, 32 cores | 0.4 GB/s, 8 cores |
|---|---|---|---|---|---|
| Clone alone | 13-15 | 558 | 472 | 557 | 861 |
| The same, with the first 40 ms of writing in the pause | 40-42 | 623 | 492 | 596 | 947 |
| *Ahead*: huge pages, lent to the pipe, unreached ones first | 1 | 173 + 244 | 243 + 206 | 433 + 556 | 536 + 510 |
| *Staged*: huge pages, which the clone copies at once | 1 | 247 + 231 | 337 + 171 | 297 + 191 | 444 + 184 |
| `userfaultfd`, in steps of 2 MiB | 0.2-0.8 | 225 | 274 | 415 | 383 |

Single runs lay up to 45% from these.

- A pause budget buys nothing: 40 ms at the speed of a disk is a few percent of the state.
- `userfaultfd` is the cheapest in all, because no huge page is ever split. But without root it fails every system call that writes to
  protected memory, anywhere in the heap, and it would have to follow `munmap`, `mremap` and `fork` itself. A second mechanism for root alone
  was not worth the risk to the image.
- *Ahead* wins when the disk keeps up, and takes no memory. When it does not, it is worse than a clone alone once packing is counted.
  *Staged* wins there, but holds the whole state twice.

**Chosen:** *ahead*, turning to *staged* only when the program is seen to be twice as fast as the pipe, memory is plentiful, and copying
has proved quicker than writing (`image/src/memory/race.rs`). The clone alone still decides what the image holds; all the rest is order and advice.

**Under `cutline run`**, on a busy virtual machine, two ranks of 512 MB that rewrite it without rest (a `memcpy` is about 0.07 s):

| | Cut, ms | Lost in each snapshot, s | The program's pace, GB/s |
|---|---|---|---|
| Before | 17-26 | 0.47-0.77 | 7-8 |
| New order, and lending; small pages | 13-20 | 0.28-0.46 | 7-8 |
| Also packed after each snapshot | 2 | 0.44-0.60 | 9-10.6 |
| Also copying when behind | 2 | 0.20-0.60, median 0.36 | 9-11.6 |

The last two rows were taken later, with a newer store, under the first rule for copying (below), and with free memory touched just before each cut. Without that, copying gained nothing
(0.56-0.87 against 0.64-0.67): this machine's host takes free huge pages back, and finding them again is slower than the disk. Packing makes the
loss look no better, because it is counted against a program that now runs half as fast again as it does under stock MPI.

**The bar is missed.** That is five `memcpy`s with cores to spare. With none, `cutline bench` at 4 ranks of 256 MB lost 1.0-1.5 s, or 23-35,
most of it the agents' processor time. Extra memory there was 22-29%, but that program takes a second over its state. One that is much faster than
the disk holds nearly all of it twice; only stopping it could prevent that, which is done [when memory is short](memory-guard.md).

**What went wrong.**

- The second pass first relied on released pages looking untouched. But the kernel writes to the thread's `rseq` area in the clone too, so that
  page came back, as zeros, and was saved over the right one. One restored rank in some hundreds crashed, at every try, which ended the job.
  The clone now records what it has written (671afed), and a test forces the alignment.
- The first rule for copying reacted to any lead, which at the start is noise. Extra memory went from about 30% to as much as 78%.
- Packing costs 1.1 s for each GB that was split, as much as the faults. I had expected a `memcpy`. Touching the new huge page beforehand
  changed nothing.
- Holding the program in slices of under 10 ms would save the faults when no core is spare, and pass the pause meter. It is a pause all
  the same, and was not built.

**Later** the clone's wait for eight written stretches was dropped (`83ab4c9`), since with no core to spare the program gets far ahead meanwhile. That was the
first rule's mistake again: extra memory at 8 ranks of 256 MB rose from 35% to 76%, in one run each, and C did not fall by more than it scatters. `268763b` put
the wait back, and the memory was 31% and 37%. No order of saving helps a program that rewrites its state thirty times while the disk takes it once.
