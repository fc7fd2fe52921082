# A cheaper hash, and what is left of the agents' cost

**Problem.** The agents spent 13 memcpys' worth of processor time on a snapshot, where all of C may be 4. The
[first round](store-cycles.md) had found no gain in a faster hash. That was one run, and it was wrong: in a profile of
8 ranks of 256 MB on 8 cores of a Xeon, BLAKE3 was the largest single item.

| Share of the agents' time, before | |
|---|---|
| Hashing, on both holders, and again for the fifth of the copy that had to be read back | 19% |
| rustls's own copies and allocations, both ends | 16% |
| The socket: two copies, fresh pages that the kernel zeroes, wake-ups | 16% |
| The pipe: one copy, and letting go of each lent page | 13% |
| AES-GCM, both ends | 11% |
| A new thread for every write and read | 6% |

## The hash

| On one core, from the cache | GB/s | Two chunks get one name |
|---|---|---|
| BLAKE3, until `c3fc0d3` | 4.3 | Never, whoever tries |
| XXH3-128, in `1adc081` | 25 | By design rarely, but its core multiplies 32-bit halves: by my reckoning two chunks that differ only in the signs of two doubles, 64 bytes apart, collide about once in 2^33 |
| AEGIS-128L's MAC | 14 | With a chance of 2^-128, unless the key is known to whoever makes them |
| **AEGIS-128X2's MAC** | 26 | Likewise |
| AEGIS-128X4's MAC | 40 | Likewise; but it is made for AVX-512, which half of our machines lack |

A collision would be a silent wrong answer, since a piece keeps one chunk for each name. Fields of doubles that differ in a
few bits are just what models have, so XXH3 was out. The MAC's key is the job's number, which is drawn at random after the
program and its input exist. The reference run makes 10^11 chunks, of which only those that meet in one store can be confused: under
10^17 pairs, and a chance below 10^-21. What is given up is that someone who can write to a store could now forge a chunk.
That is the job's own user or root, who could as well change the program ([security.md](../docs/reference/security.md)).

## Measured

The agents' processor time for one snapshot, in seconds a rank; the same load, on a machine that was busy otherwise. The builds
took turns. One memcpy is 0.034 s.

| | First sitting | Second, under a load of 130 |
|---|---|---|
| Before | 0.61, 0.59, 0.56 | 0.71, 0.70, 0.71, 0.71, 0.65, 0.58 |
| AEGIS (`0ee9b7b`) | 0.53, 0.49, 0.53 | |
| **And threads that last** (`d442cf1`) | 0.50, 0.49, 0.50 | 0.58, 0.53, 0.57, 0.56, 0.51, 0.51 |
| And socket buffers of 400 KB, to stay in the cache | 0.59, 0.62, 0.51, while being profiled | |
| With no encryption at all, as a bound | | 0.43, 0.37, 0.39, 0.41, 0.35, 0.39 |

The last two were a few lines each, and were not committed. So a fifth is gone, and **even a cipher that cost nothing would leave
more than ten memcpys on this machine**, most of them in the kernel. Each byte is copied three times there, mostly between places
that are not in the cache, and a second copy on another machine needs two of those.

## Not built

- *Records of our own*, with AEGIS (17 GB/s against AES-GCM's 8) straight from one buffer to the other. By the bound above it
  would save a fifth more at best, or about a tenth of a point of goodput, for a protocol that nobody else has examined.
- *TLS in the kernel.* Ours has none, and a job cannot load it.
- *Sending without a copy.* The kernel copies anyway on the loopback, so we could not have measured it.
- *Trusting TLS instead of hashing on arrival.* That hash is now 5%, and it is what keeps a copy that was spoilt in the sender's
  memory from being counted.

## The yardstick was wrong

At 8 x 2 GB, L was twice "the disk's time", which came from a burst of 4 GB. Twelve such bursts in a row, with nothing else running,
went at 3.0, 3.2, 3.2, 0.65, 0.56, 0.54, 1.2, 3.0, 2.9, 2.6, 0.9 and 1.2 GB/s. The first eight are a snapshot's 34 GB, and took 31 s,
where the commit took 35. The yardstick now writes as much as a snapshot does (`c083832`).

Since then the key has become a secret one: see [private-directories](private-directories.md).
