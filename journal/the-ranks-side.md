# The rank's side of a snapshot: the first one, the cut, threads, and the pause's own figure

Unless a figure says otherwise, it is from a virtual Xeon under a load of 75 to 240, whose host takes free huge pages back after two seconds. Only processor times and counts mean much there.

## The first snapshot

**The problem.** It cost 5.4 to 14.8 s, and 27 s on cold memory, against 3.7 to 5.2 s later. On 500 machines of one core, its preparation took 14 s on the median machine and 62 s on one, and all waited for that one.

It has two jobs that no later one has: it packs the rank into huge pages, and it grows the ring. For 2 MiB, packing took 1.0 ms on warm memory and 3.7 to 4.7 ms on cold, and a slot of the ring 1.0 and 4 ms.
Cold memory was warmed for both, also for ranks that were too small to be packed.

| Option | Result |
|---|---|
| Advise huge pages at each large `mmap` | A sparse array could grow by 512 times. Not built. |
| Advise only a window ahead of the program's writes | That splits the region, and the program's `mremap` then fails. Not built. |
| Advise a whole region once four stretches of it are full, if all that the rank has allocated fits into its share of the machine | **Chosen** (`memory/dense.rs`). Of 512 MB, 492 were in huge pages before any snapshot, against none. |
| Pack first, so that the small pages that it frees become the ring's | It was a wrong guess that they would join up. They were fragments, and 216 of 256 new huge pages were cold. |
| Warm a window of 32 or 128 MB at a time | With 32 MB, 181 and 217 of 256 huge pages were still cold. With 128 MB, 2 and 120 were. Not taken. |
| Warm only for what is left to pack | **Chosen.** A rank of 512 MB warmed 520 MB, where one of 768 MB had warmed 1,550. |
| Grow the ring from the job's start | That only moves the cost out of sight, and holds memory that may never be used. Not built. |
| Bound the processor time of the growth | It was built, and replaced by the next, since the job waits by the clock. |
| Give cold growth only the time that a disk of 0.5 GB/s would take for the node's rings, and 30 s at most | **Chosen.** That is 1.9 s for 8 x 96 MB. The ring grows on with each snapshot, and until then the program may be slowed to the disk's speed. It has not been run on many machines. |

A program now runs on huge pages from its start where the kernel gives them only on request, as it does anyway where they are `always` on. So there it can be faster than under `mpirun`, and a measured overhead reads too low.

**What is left** is the ring's own memory: about one memcpy when it is warm, and 15 to 25 when the host has to supply it.

## The gap at the cut

A timeline from `perf record` at 8 kHz showed that each rank's cut takes 5 ms of processor time, 2 of them in `clone`. But all four checkpointers ran on **one** core, in turn, while the cores of their
parked programs were idle. The last rank went on 33 ms after the first had cloned. A checkpointer now moves to its main thread's core when it is prepared, and again once it has frozen the program.

The same profile showed two more losses. Packing called `MADV_COLLAPSE` on stretches that were huge already, before and after each snapshot, and each call interrupts all cores. With `PAGEMAP_SCAN` it skips them,
and the time from a later snapshot's start to its cut fell from 660 to 700 ms (512 MB) to between 58 and 91 ms (256 MB). And the checkpointer read `/proc/meminfo` every 4 ms; it now does so every 20 while a quarter is free.

## Threads

A rank with four threads writes four times as fast, and one clone copied on one core while all four waited. The clone now has a thread for each, which the race hands stretches to (`memory/lanes.rs`).
Separate races over parts of the addresses were rejected, since all threads sweep one array at a time. The first version took the core that each thread had last run on, and found only one:
on a busy machine the kernel had woken all threads on the same core.

## `pause_ms_max`

It was up to 45 ms below the meter, and read 26 ms where the meter read 2,689, with 12% of the memory free. It counted neither the brake's holds, nor waits for other ranks, nor anything after the rank's image was written.

| Option | Verdict |
|---|---|
| Sample the main thread's `schedstat` | It sees the lack of a core, but not the wait for another rank, and needs a wakeup every few milliseconds until the commit. |
| Join all ranks' stops at the coordinator | Among 4,000 ranks some rank is always stopped, whether or not any other waits for it. |
| Count stops and waits for messages in each rank, and join those that touch | **Chosen** (`guest/src/gaps.rs`). Whatever keeps one rank shows as a wait of its neighbours. |

A model has waits of its own, so a wait counts only if it stands out from those since the last snapshot. On the loaded machine that rule discards most of them: it gave 2,468 ms against the meter's 2,959 in one snapshot, and 27 against 1,317 in another.

## On a quiet machine

This was a virtual EPYC with Linux 6.18 and warm memory. The load was `examples/traffic` on eight cores and four local nodes, with no spare, unbound. Each row is **one** run, with a figure for each of its snapshots, and no answer was compared.
"Before" is e1777ab9 and "after" is e06c07c3. The disk varied between 0.3 and 2.3 GB/s, and `C` is a small difference between large times, so it scatters by more than a second.

| Load | Build | C, s | Start to cut, ms | Pause, ms | Longest gap, ms | `pause_ms_max` | Worst pace |
|---|---|---|---|---|---|---|---|
| 8 x 1 GB | before | 2.6, 3.3 | 4,914; 127 | 31, 32 | 11, 17 | 10, 16 | 44%, 43% |
| | after | 1.3, 3.6 | 1,254; 60 | 20, 26 | 20, 15 | 14, 6 | 61%, 54% |
| 2 x 2 GB, four threads each | before | 2.9, 0.4 | 5,300; 158 | 80, 57 | 13, 13 | 10, 5 | 13%, 30% |
| | after | 1.6, 1.3 | 643; 64 | 73, 11 | 15, 11 | 14, 5 | 12%, 48% |
| 8 x 512 MB, scattered | after | 1.8, 1.3 | 622; 52 | 79, 50 | 12, 14 | 23, 11 | 14%, 19% |
| The same, swept, with six `Allreduce` in each millisecond | after | 1.1, 1.4 | 557; 63 | 15, 26 | 15, 16 | 7, 13 | 57%, 49% |
| The same, with no page-fault events | after | 1.3, 3.1, 1.2 | 716; 8; 19 | 23, 30, 24 | 12, 17, 12 | 14, 17, 8 | 52%, 50%, 46% |
| 8 x 1 GB, with 12% free | after | 6.6, 12.5 | 173; 134 | 442, 8,322 | 46, **187** | 276, 7,866 | 8%, 1% |

With threads, the program reached 3 or 4 huge pages first, against 4 and 28. Small pages and `--store archive` were not run.

**What stands in the way.**

- **Short memory misses both bars.** The formula's floors were 2.5 and 9.3 s, by the disk's speed in each snapshot, so `C` was 2.6 and 1.3 times the floor. The rest is probably the second copy, which comes afterwards.
  In the second snapshot one rank reached 46 huge pages first, and was held for 96% of the time, while its neighbour was hardly held. The long gaps are the others' waits for it.
  Why it got ahead is not known. The brake's shortest run ends only when the checkpointer has a core again; ending it by the threads' own timers, as a hold for want of memory does, is untried.
- **`pause_ms_max` follows long pauses, but is still up to 59 ms too low for short ones.** Those consist of gaps of 10 to 17 ms. The likely causes are that any message ends a wait, and that a rank does not see its own lack of a core.
- The pause's aim of 20 ms is missed by two gaps of 10 to 17 ms near the cut. Each rank's cut is 5 ms, and its clone then reads `smaps` for 4 ms more, often on a core of the program's.
- Scattered writes leave less than a fifth of the pace, for a fifth of a second. No order of copying can keep ahead of them.

## A child that kept our descriptor (B2741)

Independent testing found that a child which is forked while packing has `pagemap` open can never be saved. The same held for every file of `/proc` that the checkpointer reads.
Making `fork` wait for the checkpointer could deadlock with a freeze. So those files are opened with `O_SYNC | O_ASYNC`, which mean nothing there, and a child that was forked while the checkpointer worked closes all that have that mark.
Other descriptors bore no mark, so this was later replaced: [`fork` now waits](bugs/bug-3110-child-keeps-our-descriptor.md), without a shield, which avoids the deadlock.
