# A lasting ring, doses, and copying just ahead of the program

**The problem.** With a rank on every core, a snapshot cost about 40 copies of the state, where the floor over TCP is 2.6. A profile, on a busier machine, put a fifth of the cost on a
new reserve of huge pages for each snapshot, and half on ranks that waited for each other while saving took their cores at odd times.
Seven mechanisms in three crates governed pace and memory, each from a guess of its own.

**The design.** The clone stays the truth, and nothing is write-protected.

| Part | Chosen | Rejected, and why |
|---|---|---|
| Where the copy goes | A file in memory that the agent owns and keeps. Each slot has a state word, so the agent can take free slots back at any time. | A reserve in the rank cannot last, since the clone would share it. Private memory of the agent's could be `MADV_FREE`, but needs the pipe: 760 µs for 2 MiB against 370, in a prototype. |
| The hash | In the clone, from a page-sized buffer that the copying loop fills too | Hashing the source apart from the copy: the kernel writes to the clone's `rseq` area, so the two could differ. |
| The order | The stretch that some sweep will reach first, by page-fault events, or else by the page tables | Address order: in the prototype it lost a tenth of the pages, and left gaps of 370-543 ms. |
| Finding the sweeps | The program is slowed for the first two periods, and loses about one huge page for each sweep. | The prototype's throwaway clone, 12 ms before the cut: a marker can bring the cut at any time. |
| Doses | Pinned threads that wake by the clock. Each limits itself to a little more than its own recent mean. | One byte rate for the whole job needs agreement, and a guess of the slowest disk. |
| Too little memory | In each period the program may use up a share of the clone's lead, which settles at the disk's speed with no estimate of it. | Waiting whenever the ring is full gave a gap of 12 s in the prototype. |
| The time base | Each agent asks its parent eight times every 10 s, and changes its offset only if the answers rule the old one out. | The time of day alone: clocks 0.5 ms apart cost the prototype half as much again. |

**Measured.** `scripts/snapshot-table.py`, on a quiet virtual machine with 32 AMD EPYC cores and one disk of about 2 GB/s. Each row is one run, of two or three snapshots.

| Build | Load | C, memcpys | Worst pause, ms | Worst pace | L over the disk's time |
|---|---|---|---|---|---|
| 4b149fb3 | 8 x 256 MB, 4 nodes | 43, 44 | 14 | 46% | 2.6 |
| 6f23508f, the last with the pipe and the reserve | the same | 37, 39 | 24 | 34% | 3.2 |
| b0f74e57, the ring | 8 x 512 MB, 8 nodes | 11, 17 | 93 | 39% | 1.4 |
| The same, with the agent's threads not pinned | the same | 18, 21 | 196 | 18% | 1.5 |
| 62455592: copies over several connections, doses of 2.5 ms | 8 x 256 MB, 4 nodes | 16, 17 | 33 | 40% | 1.6 |
| b0f74e57, with 12% of memory free | 8 x 512 MB, 4 nodes | 28 (2.5 s; the formula gives 0.7) | 549 | 1% | 2.1 |
| 62455592, likewise | the same | 177 (16 s) | 14,262 | 0% | 3.7 |

The rows with the ring also have the store's direct writes and AEGIS on the wire. Only pinning was measured by itself.
**The aim of 8 memcpys is missed, and so is half the pace.** The clone takes 0.9 to 1.2 memcpys, with the hash, and the program reaches 0 to 2 huge pages first.
The agents take 8 to 10, by a count that includes their scrub and their idle work in the seconds after a commit. So the next gain is in the second copy.

**The last build, a1972e64**, on 4 nodes. Each run has two snapshots: C is the second's, and the pause and the pace are the worse of both.
The first two rows took turns, three times. One run of 4b149fb3 had not ended after 90 s, and has no figures.

| Build and load | C, memcpys | First snapshot, s | Worst pause, ms | Worst pace | L over the disk's time |
|---|---|---|---|---|---|
| 4b149fb3, 8 x 256 MB | 30, 37 | 2.0, 3.3 | 16, 35 | 52%, 35% | 3.5, 3.4 |
| a1972e64, 8 x 256 MB | 16, 16, 16 | 1.5, 1.2, 1.2 | 31, 46, 37 | 42%, 39%, 38% | 1.7, 1.3, 1.2 |
| 16 arrays | 17 | 1.2 | 32 | 37% | 1.5 |
| Scattered blocks | 15 | 1.5 | 42 | 32% | 1.7 |
| An `Allreduce` every 0.15 ms | 31 | 1.6 | 44 | 23% | 1.1 |
| No page-fault events | 17 | 1.5 | **292** | 17% | 1.4 |
| 8 x 512 MB, with 12% free | 19 (2.6 s; the formula gives 0.6) | 2.6 | **550** | 12% | 1.5 |
| 8 x 2 GB | **33** (11.4 s) | 36 | **19,018** | 0% | 1.3 |

At 2 GB the disk fell to 0.75 GB/s, and the run took 385 s, which is why earlier ones had run out of time. The rings grew for up to 20 s in the first snapshot,
and some for 2 s more in the second; the two pauses were 19 s and 1.5 s. A third snapshot, which the meter did not time, reported a `cost_ms` of 7.9 s.
**That pause is worse than before, and `pause_ms_max`, at 26 ms, does not show it.** The likely cause is cold huge pages, which the host has to supply, and which
the old path warmed in small steps. It was a wrong guess that a lasting ring could do without that. [Later runs](second-copy.md) confirmed that cause, and found a second.

Not measured: 4b149fb3 at 2 GB; threads, small pages, a tenth changed, and real models; and the time base between real machines.

**What went wrong.**

- On a machine whose memory was in small pieces, growing a ring was 62% of the agents' time, nearly all in compaction. It now takes small pages after four refusals.
- With 12% free, the clones slowed the program for little of the time, and yet it stood still. The likely cause: once stopped for want of memory, it waited for twice the margin, which
  such a machine never has. It now goes on as soon as the margin is back. The worst pace rose from 1% to 12%, but ranks are still held there. Why one image took 14 s to write is not known; that run followed one that was killed, and may have had a full disk.
- A virtual machine's cold huge page takes several doses' time. Each thread then rested for its own periods, so that some core was always taken. Such steps now keep to a coarser common grid.
