# Sealing each byte once, and what the doses cost

**The problem.** A snapshot of 8 x 2 GB cost 10 to 16 memcpys, where the bar is 8 and the floor 2.6. [An earlier count](second-copy.md) had put
most of the agents' time on the second copy. This is a `perf` profile of 40a6da01, with 4 x 384 MB on four cores of a busy Xeon. One memcpy was 0.09 s, and C was 16.

| Stage | memcpys | Of which | Floor |
|---|---|---|---|
| The clone copies and hashes. | 1.3 | | 0.9 |
| The sender, with the agent's main thread | 4.4 | copying out of the ring 0.9, hash 0.2, cipher 0.65, `send` 1.5 (half of it clearing new pages) | 0.3 |
| The receiver | 3.1 | `recv` 1.1, cipher 0.8, hash 0.3 | 1.2 |
| Writing to the first disk | 0.8 | finding earlier versions, and comparing with them | 0.2 |
| The checkpointer, and idle threads | 1.5 | | 0 |
| Ranks wait for each other. | 5 | | 0 |

## Which design

Each stage was first timed alone, in a small C program with the same cipher library. The unit here is a memcpy between huge pages on one otherwise idle core,
which is about half of the benchmark's. Both ends of a copy shared a core, over the loopback.

| The clone's pass | Xeon | EPYC |
|---|---|---|
| As it was: copy and hash, 4 KiB at a time | 1.64 | 1.27 |
| The name is the nonce, so a second pass encrypts the chunk from the cache. | 1.96 | 1.77 |
| **A counted nonce: copy, hash and encrypt 512 bytes at a time** | 1.55 | 1.57 |

| Sender and receiver together | Xeon | EPYC |
|---|---|---|
| As it was | 7.0 | 6.7 |
| Plain chunks in the ring; encrypt from its mapping, and `send`. | 6.0 | 5.0 |
| The same, but `vmsplice` from a staging buffer, and receive into the disk's buffer | 5.3 | 5.2 |
| Sealed chunks in the ring; `send` them. | 5.4 | 4.2 |
| Sealed chunks; `vmsplice` them. | 3.4 | 3.7 |
| **Sealed chunks; `sendfile` them.** | 3.8 | 3.7 |
| The same with no check at the receiver, as a bound | 2.9 | 3.1 |

Keeping the stored format would have gained about half as much. `sendfile` was preferred to `vmsplice` since it takes no memory for a part of the ring that has been given back.
Calls of 2 MiB, a prefetch of the receiver's buffer, and receiving into the cache first all gained nothing. `MSG_ZEROCOPY` copies on the loopback, so it could not be timed, and was not built.

The step matters more than the cipher. A core has room for about a dozen reads from memory, so a prefetch of a whole page stalls, and nothing runs meanwhile.
On the Xeon the chosen pass took 1.80 with steps of 4 KiB, and 1.39 with 512 bytes, in one sitting.

## What keeps the guarantees

| Danger | Answer |
|---|---|
| A nonce is used twice, after a restore or in a repeated snapshot. | No state is kept that could go back. Each image and each part draws a salt of 128 bits, which gives it a key of its own, and counts from there. A patch is a new chunk. |
| Equal chunks no longer have equal bytes. | The name is still the MAC of the text. A borrowed chunk is opened, where it used to be compared. |
| One good chunk is passed off as another. | The name is known only at the end of the pass, so it cannot be associated data. A second MAC ties it to the salt, the nonce and the tag. |
| The operator's key shows the job's secret, and must not open what is on the wire. | The trailer, with the salt, travels in the connection's own records. Only the encrypted text is bare. |
| The kernel may send a ring's pages long after the call, when they hold other chunks' trailers. | A ring is used again only if every peer that was sent from it has said that all has arrived. Otherwise it is given back, and a new one grows. |
| The sender no longer checks what it sends from the ring. | The receiver does, and asks for a bad chunk again, from the disk. Those reads are checked, so damage is still laid at the right door. |
| Comparing with an earlier version now means opening both. | The clone notes one byte for each of eight pages. A chunk is compared only if two of them agree, so memory that is rewritten whole causes almost no reads. |

The index has version 3. A job keeps its build, so no code reads version 2: a job that 40a6da01 had suspended was verified and resumed by the new command, with the right answer.

## Where the cost went next

`perf record --switch-events` gives each thread's time on each core. The *mean* is over the cores. The *union* is the time in which any core was taken, which is what tightly
coupled ranks lose. These are single snapshots of 8 x 512 MB on a quiet EPYC, whose disk took 0.45 GB/s. One memcpy is 95 ms, and the recording itself adds to each wakeup.

| Threads | 40a6da01: mean, union, wakeups | Sealed once, with even lanes |
|---|---|---|
| Senders, main thread, and the connection that gets the news | 363, 1,044, 18,500 | 184, 587, 22,800 |
| Receivers | 246, 522, 8,700 | 269, 554, 9,400 |
| The clone | 94, 239, 980 | 134, 206, 1,070 |
| Writing to the first disk | 59, 186, 4,400 | 54, 158, 7,100 |
| All, with the idle threads, which another change made cheaper | 900, 2,681 | 719, 1,842 |

**It was a wrong guess that the bytes were the cost.** With the bytes nearly free, a sender still took 75 µs for each wakeup, and it woke 60 times a second for as long as the slow disk needed.
The receiver gained nothing: on the loopback its kernel now copies from cold memory, which the sender's copy used to warm.

| Change | Gain |
|---|---|
| The thread that sends keep-alives was dealt a core, like a worker. So both lanes of a copy often shared one. | In one run the four cores had lost 766, 701, 476 and 1,178 ms. On the EPYC, eight now lost 651 to 777. |
| Lanes take turns with batches of 2 MiB, and ask ahead of the answers. | The receivers' union went from 673 to 616 ms, and from 718 to 608 behind a slow disk. These are single samples on a busy machine. |
| The clone keeps the doses until it has ended. | It was not timed alone. Slots that were written before that had had to be sent from the disk. |
| Once the clone leads, its dose is 1 ms in 4, and not 1.5. | The worst pace rose; see below. The race takes 0.43 s in place of 0.23 for 512 MB. |
| The period grows from 16 to as much as 128 ms, for as long as writes outlast it. | Behind a limit of 220 MB/s, each thread woke 16 times a second, and not 62, until the first copy was written. The union was then 1,445 and 1,649 ms for 4 x 256 MB, where 40a6da01 had 2,022 and 2,036, and L was 12.4 and 13.5 s against 11.7 and 11.9. These are debug builds on a busy machine. It has not been timed on a quiet one. |
| With one idle core for 16 ranks, the agent's threads go there and take no doses. | With three ranks on four busy cores, and a made-up `/proc/stat` that showed the fourth as idle, the ranks' union fell from 1,005 and 1,323 ms to 255 and 345. |
| A waiting `cutline snapshot` asks less often as time passes. | It was not timed alone. It had asked 50 times a second. |

What gained nothing:

- Giving the writer, the sender and the receiver separate instants in the period made the union 1,962 ms against 1,639.
- Binding the ranks gave a union of 1,866 ms against 1,842. Unbound ranks moved 19 to 34 times in a snapshot. So they [stay unbound](binding.md) by default.
- Choosing the period by the bytes in a dose was dropped on paper. A small TCP window would look like a slow disk, and each doubling would then halve the copy's speed.

## Start against result

`cutline bench cost -n 8 --nodes 4 --state 1G --repeats 1 --snapshots 2`, in turn on the quiet EPYC. The result had all of the above but the growing period, and also the cheaper idle threads and packing.
Its third run was left out for want of time. Every answer equalled stock Open MPI's.

| Build | C, s | C, memcpys | Agents, s a rank | Worst pace | L, s | Pause, ms |
|---|---|---|---|---|---|---|
| 40a6da01 | 0.74 | 3.8 | 1.41 | 46%, 49% | 27, 58 | 34, 15 |
| Result | 2.95 | 14.9 | 1.00, 1.13 | 59%, 63% | 23, 26 | 11, 18 |
| 40a6da01 | 2.55 | 13.7 | 1.52, 1.63 | 34%, 45% | 17, 31 | 51, 32 |
| Result | 2.02 | 8.6 | 0.96, 1.04 | 63%, 64% | 23, 25 | 12, 11 |
| 40a6da01 | 3.50 | 19.2 | 1.46, 1.61 | 47%, 49% | 24, 26 | 21, 13 |

**The pace now meets its bar, and the agents take a third less. A gain in C is not shown, and its bar is not shown to be met.** C is a difference of two paces over 30 s, and the pace between snapshots
drifted by up to 8% in one run, which is 2.4 s. The union is the better guide.

## What stands in the way

- The receiver's kernel copy is 1 memcpy, and its check 0.4. With the clone's 1.2 and the sender's 0.3, that is about 3 before any wakeup or waiting.
- The kernel lets a woken thread in only if it is owed time, so some doses come a tick late. One thread for each core, in place of three, would have fewer such chances. It is not built.
- Behind that limit the second copy got a quarter of the disk, and did its last four seconds alone, at the shortest period. Its even doses may keep its queue too short; that was not traced.
- With short memory the second copy still comes from the disk, is checked, and is copied by the kernel. Lending those buffers too might save a memcpy, which is little beside that case's wait for the disk.
- No real network card was tried. Its interrupts fall outside the doses.
