# What the second copy costs the ranks

**The problem.** With [the ring](ring-and-doses.md), a snapshot of 8 x 2 GB still cost 5.0 to 7.5 s, and paused for 0.3 to 3.2 s.
A count by thread put about 7 of the agents' 9 memcpys on the second copy, and as much again on ranks that waited for each other.

These figures were measured on e3d2a988, a line of work beside this one, on a quiet 32-core EPYC virtual machine. A memcpy is 0.35 s for 2 GB.
The first column is for 1 GB and the second for 2 GB. The floors are guessed.

| Stage, in memcpys | Before | After | Floor |
|---|---|---|---|
| The clone copies and hashes. | 1.0 | 1.0 | 0.9 |
| The sender checks, encrypts and sends. | 3.5 | 2.9 | 0.8 |
| The receiver decrypts and hashes. | 2.6 | 2.2 | 1.2 |
| Threads wait for the disk. | 1.0 | 0 | 0 |
| The scrub reads. | 0.3 | 0 | 0 |
| Ranks wait for each other. | about 7 | about 4 | 0.5 |

C was then 3.5 and 3.6 s, and 6.5 s on a busy host. That run had two more changes: an early sync for a polled file, and no hash at the sender.

## What each change gave

Each figure is one sample of the agents' time for a rank of 1 GB. Differences under 0.15 s are noise.

| Change | Gain |
|---|---|
| The scrub rests before it reads. | It saves 0.06 s. Rot in a large piece is found later. |
| Buffers last through a snapshot. | None showed, though clearing them was 6% of a profile. |
| Pieces are not sent under BBR. | The sender took 0.22 to 0.30 s against 0.28 at 512 MB, which is unresolved. |
| Only the clock wakes a copy, every 16 ms. | The time fell from 1.77 to 1.62 s. |
| Disk calls use `io_submit`, without threads. | It fell to 1.42 s, and wakeups from 15,600 to between 7,000 and 10,000. |
| Cold memory is warmed in small steps. | A first snapshot of 2 GB had had 194 gaps, 2,868 ms in all. Four later ones paused for 67 to 85 ms. But the first C rose from 17 to 28 s. |
| The cipher prefetches, and the clocks are read less often. | None showed. |
| A local spare takes doses, and cores are dealt out by block. | It is unresolved. It does nothing for a real cluster. |

## Sending from the ring

The source read back every byte that it had just written, which was a third of the disk's traffic. Once the clone has ended, nothing
overwrites its ring until the next snapshot, so the sender now takes chunks from there (`store/src/recall.rs`).

| Option | Verdict |
|---|---|
| Hold each slot until it has been sent. | A slow peer would hold memory that the program may need. It was not built. |
| Encrypt straight from the mapping. | A ring may be given back at any time. Reading a hole would take new memory, and the bytes could change after their check. It was not built. |
| Copy out with `pread`, check the hash, and fall back on the disk. | This was chosen. The ring promises nothing, so a mistake costs only time. |

Three snapshots of 2 x 256 MB on a loaded machine wrote 3.4 GB, in one run of each build. The agents' reads from the disk fell from 2.0 to 0.4 GB.
Their processor time stayed as it was, 5.8 s against 5.9, so a gain can only be in L, where the disk is the limit.

The price is that the first copy is no longer read back on its way to the second. Every read in a restore is still checked.

## What failed, or is left

- Leaving BBR after connecting kept its pacing timers, so the listener chooses.
- Periods of 8 or 32 ms, and batches of 64 MiB, gained nothing.
- Encrypting in place and then splicing saved a quarter of the sender's time, but did not move C.
- Hashing only at the receiver took the sender from 0.70 to 0.62 s, and left the total alone. It was not taken.
- Sealing once in the clone, and splicing those bytes, came [later](sealing-once.md). A stand-in without a cipher reached a C of 2.4 s in one sample.
  Chunks that are patched or shared between snapshots need a new design for it.
