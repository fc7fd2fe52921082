# Equal rations on shared beats

**The problem.** With a rank on every core, a snapshot of 8 x 2 GB cost closely coupled ranks 3.0 s, or 8.6 memcpys. The bar is 5.2. All threads together took 1.84 s of each core,
so over a third was ranks that waited for each other. And L seemed to alternate between 5 and 18 s.

**The method.** `perf record --switch-events` on the ranks' eight cores, and `perf record -e cpu-clock -g`, with `traffic` on four local nodes and stores on a disk.
The *mean* is what a core gave up. The *longest* is the sum, over the periods, of the most that any core gave up in that period, which is what the ranks lose at least.
Unless a table says otherwise, the figures are milliseconds for 8 x 512 MB, from single snapshots on a busy virtual machine. A memcpy is 88 ms.

## Where the time went, at 3884f546

| Thread | Mean | Of which | Floor |
|---|---|---|---|
| Receiver | 247 | The kernel's copy 77, the check 31, TCP 48, new buffers 16, looking names up 8 | 108 |
| Sender | 119 | `sendfile` 48, the chunks' heads 11, waking 18, reading the first chunks from the disk about 20 | 26 |
| Clone | 105 to 127 | Its one pass 79, reading libraries 11 | 79 |
| Own write | 47 | Looking names up 10, waking 8 | 18 |
| Checkpointer, news, the rest of the piece | 90 | Mostly the same at any size | 0 |

The kernel's copy runs at 7.5 GB/s and the cipher at 17, so neither has room left. Over the loopback, TCP adds about 100 ms to the floor of 231, since each page is lent by itself.
That makes **3.8 memcpys before any waking or waiting**, so the aim of 3.5 is out of reach on local nodes.

While the piece was written and copied, the mean was 380 and the longest 647, and work outside the doses added a union of 251. The trace showed four causes.

1. Each thread followed its own writes, which a shared queue ends in no order. So in one period a receiver took 0, 2 or 4 MB.
2. The period was a power of two, which each node chose for itself. Nodes on one disk had 32 and 64 ms side by side.
3. Two clones often shared a core, and their race took 800 ms where the others' took 450.
4. Every copy began with tens of megabytes from the disk, in doses of up to 5 ms.

## The design

| Part | Chosen | Rejected, and why |
|---|---|---|
| The size of a dose | A *ration* of bytes, the same for all: 3.5 MiB for a lane, and two slots for a ring. Equal work ends at the same time, and all doses end after 4 ms in any case. | A little more than the thread's own mean, as before. It is always above the disk's speed, so the buffers decide. Larger rations do not fit in a socket, and were worse. |
| When | On *beats*. Slots of 16 ms become beats in the order of their numbers with the bits reversed. So any rate can be had, and a slower node's beats are among a quicker one's. | Periods of a power of two. Like nodes on either side of a threshold cost half as much again. One rate for the job needs agreement, and would make a writer wait for a peer. |
| How often | By the disk's measured speed, corrected so that each beat finds one other's writes in the queue | By its latency; see below |
| The sender | A question wakes it, so it keeps to its peer's beats without knowing them. | Waking in every slot; see below |
| Room | Up to seven writes for each thread, so that none lacks a buffer, but only while a write takes under 400 ms | Always seven, which would double the ledger's wait behind a slow disk |

**It was a wrong guess that the latency would do.** It is the same for all nodes on one disk, and needs no estimate. But it comes late, so the spacing oscillated, and each node out of step.
A unit test showed that. These figures are from a model of the queue, with writes that take a random time. They are the job's loss over one node's doses, for disks that need 1.6 to 7 slots a beat.

| Spacing by | Four nodes on one disk | Eight nodes with a disk each | L over the disk's time |
|---|---|---|---|
| Latency, averaged over 2, 4 or 12 beats | 1.11 to 1.27 | 1.32 to 1.63 | 1.00 to 1.05 |
| The queue's length alone | 1.10 to 1.14 | 1.13 to 1.20 | 1.00 to 1.01 |
| **Speed and queue** | 1.06 to 1.11 | 1.07 to 1.13 | 1.00 to 1.01 |

## What each change gave

Single snapshots on the busy machine, behind a disk that took 2.4 GB/s:

| Change | Gain |
|---|---|
| Rations on beats (b3866de1) | The longest fell from 647 to 545, and the union of the work outside the doses from 251 to between 150 and 185. |
| The clone takes the core that its program had before the cut (49fa61aa). | Without it, two clones shared a core in two snapshots, whose races had a union of 380 and 513. It is usually 250 to 320. |
| Spacing by speed and queue (14407e8c) | None showed on one disk: 210 beats against 205, where 150 would do. The gain in the model is for separate disks. |
| A ring has room for the libraries, and early slots are sent from memory (034e1bc6). | The sender's mean fell from 102-119 to 80-88. |
| A clone goes back to short doses when its lead is ample (0debc362). | None showed in the noise. |
| A name is found in an index by guessing from its value. | In a small program, a cold lookup among 65,000 fell from 2.4-3.0 to 0.9-1.2 µs. That is about 10 ms of a snapshot. |

On a quiet machine, a trial build had the first two changes, with spacing by latency. These are snapshots of 8 x 1 GB behind a disk of 0.6 to 1 GB/s. Its two jobs ran before and after that of 3884f546, and tried other settings too.

| Build, or setting | Mean of the copy's and the write's threads | Longest | Union outside the doses | L, s |
|---|---|---|---|---|
| 3884f546 | 880, 823 | 1,249, 1,160 | 301, 192 | 27.9, 27.5 |
| Rations | 686, 651, 793 | 1,037, 996, 1,236 | 193, 119, 183 | 24.5, 23.6, 26.5 |
| Rations of twice the size | 628, 779 | 1,218, 1,527 | 139, 216 | 23.0, 27.3 |
| Less averaging; beats 30% closer; half a ration asked ahead | 747; 794; 735 | 1,130; 1,259; 1,120 | 194; 179; 155 | 23.2; 25.7; 26.1 |
| The sender wakes in every slot. | 846 | 1,360 | 155 | 27.3 |
| A full socket wakes the sender too (the disk was quicker). | 667 | 952 | 177 | 15.9 |

The program's pace at rest drifted by 5%, which is 1.2 s of C over such an L, so its own meter could not rank them.

**With stores in memory there is no gain in C.** These are 8 x 2 GB on the quiet machine, three jobs of each build in turn, with two snapshots each after the first. A memcpy was 0.3 to 0.6 s.

| Build | C, s | Worst pace, % | L, s |
|---|---|---|---|
| 3884f546 | 3.3 to 4.8, median 3.8 | 44 to 46 | 13.1 to 16.9 |
| 0debc362, which has all but the quicker lookup | 2.8 to 4.7, median 4.2 | 36 to 49 | 11.9 to 13.8 |
| b3866de1; 49fa61aa (one job each) | 3.8, 3.8; 4.4, 4.5 | 45, 43; 31, 45 | 12.0, 12.9; 13.2, 13.8 |

There each write is a copy by the thread itself, so the threads take 2.8 s and not 1.8. No ration then fits in 4 ms, and the clock ends the doses, as it did before.
**So neither the bar for C nor that for the pace is met.** On a disk, the longest doses fell by about a tenth, where the bar needs 40%.

## What gained nothing

- **A shorter time slice.** With a slice of 2 ms, the kernel lets a dose in late in 40% of periods, by about 1 ms. With 0.1 ms it is never late, but the next tick ends it in 40% of them.
  Both were timed in a small program. Giving the *rank* a slice of 20 ms cured both. That was not built: a late dose lets the rank do work that is due anyway,
  and such a slice would make gaps of over 10 ms wherever two ranks share a core.
- Letting a full socket wake the sender, and asking for half a ration or for one and a half ahead, made no difference that showed.
- Letting the checkpointer rest for 16 ms while the clone is far ahead saved about 5 ms of 550, and nothing for a quick program. Doses of twice the length in every second period of the race
  did not show either. Neither was kept.

## L alternates because the virtual disk does

A script with no cutline in it wrote 8 GB with direct writes from 32 threads, deleted the last round's file, and rested for 9 s. On the benchmark machine six rounds took
**1.8, 14.9, 2.7, 13.1, 2.3 and 17.7 s**. Writing over two old files, with no deleting, was not quick throughout either, though that run was cut short. With stores in memory, L did not alternate.
On another machine of the same kind the script took 3.2 to 4.5 s in all six rounds, and snapshots there were sometimes slowed to 0.5 GB/s halfway through.
We guess that the host takes writes into its own memory until that is full. The store's reuse and trimming of space were a wrong guess.

The same script took 10 to 15 s when its buffer was in small pages. So a ring that has been refused huge pages makes such a disk three times as slow.

## What stands in the way

- **The race.** With a quick program the pace in its worst 200 ms is 43 to 48%. A dose ends by the clock, so a clone that the kernel lets in late copies less, while all ranks lose the whole dose:
  the clones worked for 27% of the race, and the ranks lost 45%.
  **It was a wrong guess that a dose should end as much later as it began.** In three snapshots of 8 x 512 MB each, on the quiet machine, the worst pace was 42 to 49% as it is, 40 to 44% so,
  and 31 to 43% so with doses of 1.25 ms. The stores were in memory, so an early clone's writes fall in those figures too.
- Equal rations need equal ranks. A node whose ranks have threads still has a lane for each rank, and not for each core.
- Sealing a piece is not dosed, and each node does it at another time. That was not timed at full size.
- The disk rests during the race, which is a tenth of L behind a quick disk.
- Unchanged memory is read back at one slot a beat, which is 130 MB/s for each rank.
- [A slow sender](bugs/bug-3610-peer-is-blamed-for-a-slow-sender.md) gets a second order unless it has been named as slow. The coordinator cannot otherwise tell which end of a late copy is slow.
  In the run on 500 machines that order cost at most half of the last 9 to 15 s, so the snapshot would still have taken twice its limit.
