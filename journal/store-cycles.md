# What a byte costs on its way to a commit

**Problem.** When ranks fill every core, each cycle of the agents is lost compute. They took 0.9 s a rank of 256 MB,
and a commit took twice as long as the disk needed. A byte was copied twice before it was written, read back for the
peer, hashed three times, and at each end one thread took turns at disk, hash and socket.

**What changed** (`1adc081`, `174f3fa`). A chunk is read from the pipe, or the socket, into the huge page from which it
is written. Writes go on behind, and reads ahead. New chunks are sent without asking, from memory if the copy keeps up.
The restorer puts dense memory straight into huge pages. These were measured together, not one by one.

`cutline bench cost commit recovery -n 8 --nodes 4`, 256 MB a rank, on a quiet 32-core EPYC virtual machine. The commits
took turns, three runs each, with two snapshots a run. Cells are each run's median, and all answers were right.

| | Before, `49f3b2d` | After, `7aba6a7` | Bar |
|---|---|---|---|
| L (s) | 4.0, 5.0, 4.4 | 1.4, 1.6, 1.5 | |
| L over the disk's time | 1.8, 2.1, 1.8 | 0.64, 0.61, 0.67 | 1.5: met |
| R after detection, over the time to read | 1.79, 1.74, 2.03 | 1.63, 1.15, 1.61 | 1.5: **missed** in two runs of three |
| Agents' processor time, a rank (s) | 0.87, 0.94, 0.97 | 0.59, 0.69, 0.59 | |
| C with no core to spare, in memcpys | 38, 43, 41 | 24, 27, 23 | 4: **missed** |
| A contiguous tenth changed: written, sent | | 10.3%, 10.3% (one run) | 15%: met |

A ratio below 1 says that the yardstick understates this disk, not that we beat it. The later column still has XXH3 and
a rank's own priority; see below and [background-priority.md](background-priority.md).

## The hash
On one core, from the cache: XXH3-128 26 GB/s, POLYVAL 5.5, BLAKE3 4.8, GMAC 2.1. So XXH3 was built (`1adc081`), and I
expected it to be among the largest gains. In the same benchmark BLAKE3 took 0.69 s of the agents' time against 0.59 to
0.69, and C was 21 memcpys against 23 to 27: one run, and no difference that it could see. XXH3 would have cost the
promise that a tampered copy is refused. **BLAKE3 came back** (`b8a067d`), cut to 128 bits to halve the index.
That reading was noise, and [the next round](store-hash.md) replaced it.

## Why C still misses
In a profile the two ends of the copy were about three quarters of the agents' time: the cipher, the kernel's two
copies and its fresh socket pages, and wake-ups. AES-GCM runs at 9 GB/s here, and a memcpy at 5. So encrypting,
decrypting and two hashes already cost three memcpys, and the pipe and the socket three copies more, before the rank
has paid for a single fault. With an encrypted second copy that is made by the same cores, 4 is out of reach. That
accounts for only half of the 12 memcpys that the agents take; the rest is spread over the kernel. A spare core hides
most of it.

rustls's own copies were a tenth of the agents' time. Large records of our own, decrypted in place, would save that. I
did not build them: it is too little for home-made cryptography.

## Why R still misses
The spare fetches its piece, and only then does anybody load. Loading while fetching was **not built**. It needs the
stages of a restore to overlap, and each way in which a fetch can fail to be handled during a load as well. At the
reference load it would save about 6 s a failure, or 0.03 points of goodput. The larger cause was [found later](restoring-sooner.md).

## Memory
Twenty large buffers serve the whole agent, and whoever finds none left uses a small one. The peak rose from 21 MB to
54 MB, at 2 ranks of 256 MB a node. Indexes come on top, about 1 KB a chunk while two snapshots of two pieces are held.
With as many chunks as 4, 16 and 64 GB of ranks make, but small ones, the store alone peaked at 60, 108 and 297 MB.
**So 128 MB holds at the reference load, and not at any size.** That would take indexes that stay on the disk.
