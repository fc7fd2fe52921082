# Not reading memory that has not changed

**The problem.** Between 22% and 73% of a real model's pages have the same bytes a second later. The store keeps such chunks once, but the clone still reads and seals them.
**Nothing was built**, since the one sound proof gains little and costs much when it guesses wrong.

| Proof | Verdict |
|---|---|
| Soft-dirty bits | The kernel here is built without them. They are cleared for the whole process at once, by anybody with access to `clear_refs`. Not tried. |
| A page is still shared with a clone that was kept | Without root, `pagemap` says that a page is shared but not with whom. A child of the program's or KSM would make a changed page look unchanged. The kept clone also holds every changed page twice. |
| Page-fault events | They miss the kernel's writes, and may be dropped. |
| `mprotect` | System calls fail on protected memory, and some have had their effect by then. |
| `userfaultfd` with asynchronous write protection, and `PAGEMAP_SCAN` | It needs no root, but Linux 6.7, and Docker's default filter forbids it. It was measured. |

A small program showed that the last one sees an `O_DIRECT` read, a write through `/proc/self/mem`, `MADV_DONTNEED`, and `MADV_FREE` followed by reclaim. After an `mremap` onto the range, the scan fails, which is safe.
A device that writes to pages pinned earlier would be missed, but a rank has no `io_uring`, no asynchronous I/O and no RDMA of its own. Swap and KSM were not tried.

| For 2 MiB, on a Xeon with Linux 7.3; two runs | µs |
|---|---|
| A `memcpy` | 195, 200 |
| Protecting; scanning | 0.3; 0.1 |
| The program rewrites it, also just after a fork | 247 to 268 |
| The same, when it is protected. The huge page is split, and all 512 pages fault | 577, 578 |
| Packing it again | 915, 1,005 |
| What the clone would be spared: reading and sealing it | about 700, in a snapshot on the same machine |

So a program that rewrites everything would lose 1,270 µs for each 2 MiB, or six memcpys, and nothing may be protected until two snapshots have found it unchanged. A split stretch cannot be packed while any of it is protected.

What could be gained then is the share of memory that stays unchanged for a whole interval, in whole chunks. The 73% was for single pages, one second apart.
For LAMMPS with 256,000 atoms (80 MB), 60 s apart:

| Grain | Unchanged | Unchanged twice in a row | Unchanged, and then changed |
|---|---|---|---|
| 4 KiB | 23% | 23% | 1% |
| 256 KiB, a chunk | 19% | 18% | 1% |
| 2 MiB, a huge page | 10% | 10% | 0% |

These are upper bounds, since a page that is written with its old bytes counts as unchanged here. The gain would be 10 to 18% of the clone's work, from the third snapshot on, or about 0.07 s for a rank of 2 GB.
Against it stand a second way for a chunk to enter a piece, in which a mistake is a silent wrong result, and chunks that are never read again, so that rot stays hidden.
A model with large constant tables would gain more. Only this one model was measured.
