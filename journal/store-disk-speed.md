# How the store writes

**Problem.** A node saves 16 GB a snapshot and takes as much again from a peer, beside a model that owns the
memory and a ledger that needs quick `fsync`s on the same disk.

**Measure.** `crates/node/store/examples/throughput.rs`: 8 threads, 256 MiB each, hashing included, until sealed. A
32-core VM with ext4, shared with other builds (load 3-7). A second process did a small write and `fsync` every
20 ms meanwhile. Every run is listed.

| Writes | GB/s | Neighbour's worst `fsync` |
|---|---|---|
| Buffered | 0.36, 1.88, 1.72, 0.36, 1.90 | 522, 542 ms (last two runs) |
| Direct, appending to one file | 1.45, 1.35, 1.44 | not measured |
| Direct, `fallocate` ahead | 2.32, 1.91, 1.84, 1.97, 1.99 | 132, 117 ms (last two runs) |

Buffered writes are as fast at best, but five times slower on the first run of a series (presumably the first
touch of cache pages in a VM), and they stall the neighbour four times as long. I had expected plain direct appends
to reach the disk's speed. They did not; ext4 runs writes that lengthen a file one at a time, and allocating ahead
gained 40%. A file per thread was not tried: it would cost an `fsync` per part, and a small job has dozens of parts.

**Chosen:** direct I/O, one pack per piece shared by all writers, allocated up to 128 MiB ahead.

At 8 x 1 GiB, one run: write 2.25 GB/s, read 1.90, write with nothing changed 2.54, copy over a local socket 0.70,
copy with nothing changed 1.53, write and copy at once on the one disk 0.50. Peak memory, both stores in one
process: 31 MB (27 MB at 8 x 256 MiB).

**Left on the table.** A copy is one thread on each side that takes turns at disk, hash and socket, hence 0.7 GB/s.
That is above a 5 Gbit/s link; a faster network would want two copies in flight, or a read-ahead thread. That came
later: [store-cycles.md](store-cycles.md).

**Again, under a running job** (`7aba6a7`, with `CUTLINE_TRIAL=buffered`), as in store-cycles.md; one run against three:

| Writes and reads | C (memcpys) | Agents' time, a rank (s) | Gaps with no core to spare (ms) | L (s) | R after detection (s) |
|---|---|---|---|---|---|
| Direct | 23 to 27 | 0.59 to 0.69 | 130 to 186 | 1.4 to 1.6 | 1.7 |
| Buffered | 52 | 2.06 | 1083 | 1.7 | 0.6 |

Buffering wins the restore, since the snapshot is still in memory, which it will not be beside a model that fills the
machine. It doubles C, which is paid a hundred times as often. Direct stays.
