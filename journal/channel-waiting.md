# How a rank waits

**Problem.** The same loop has to be as fast as spinning when a rank has its own core, let 48 ranks share two, and keep
going beside a process that only computes, as an agent does while it hashes a snapshot.

**Measure.** Microseconds for a 4 KB halo exchange and an allreduce (`crates/rank/channel/benches/speed.c`), on two cores and two
nodes; the range of two or three runs. A *hog* is a shell loop on each core. The machine had other work too.

| Policy | 4 ranks | 48 ranks | 4, with hogs | 48, with hogs |
|---|---|---|---|---|
| Yield, and sleep only after 16 yields | 48-49 | 1,160-1,270 | 11,200-11,700 | 15,900-16,100 |
| Sleep at once after any yield over 1 ms | 73-76 | 8,300-8,900 | 810-920 | 7,400-9,300 |
| The same, the provider allowing sleep after 16 polls instead of 64 | 62-70 | 3,100-4,900 | 700-710 | 5,400-5,600 |
| The same, after three such yields in eight | 52-76 | 1,900-5,300 | 720 | 6,800-7,400 |
| **The same, over 2 ms** | 35-48 | 1,110-1,280 | 570-600 | 5,400-5,500 |
| Open MPI with `mpi_yield_when_idle` (shared memory, one run) | | | 16,200 | 21,900 |

I had taken yielding to be the right answer to any crowd. Among waiters it is, but a yield to a hog costs a whole time slice.
Sleeping cures that, and brought a trap of its own: with 48 ranks a round of sleepers seems to take over 1 ms by itself, so
that the ranks took each other for hogs and never went back to yielding. At 2 ms they do. A kernel with shorter slices will
show no hogs, and then behaves like the first row, at the cost of its shorter slices.

Among waiters, yielding after 2 empty polls rather than 8 took 16 ranks on one node from 193-346 µs to 171-208 (Open MPI: 166-198).

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### Who moves the bytes

The program's own threads do, whenever they are in MPI. One that has nothing to do spins, yields, and then sleeps:
after 10 ms if it has its core to itself, sooner among other waiting ranks, and at once beside a process that computes.

The checkpointer thread finishes what they leave lying, and sends and reads markers, so a rank that computes delays neither
its messages nor a snapshot. No message wakes it. It looks in every 10 ms while something is unfinished, keeps going
while it is the one moving bytes, and otherwise looks twice a second. While the program keeps finishing its long
messages itself, the checkpointer comes every 50 ms.

Short messages that follow each other closely to one peer on another node share a write. The first leaves at once. The
rest leave when the program polls, or when the burst is as long as its last few were. If it is shorter, and the program
goes off to compute, the checkpointer sends them after 200 µs, or as soon after that as it gets a core.

Over TCP a long message is written from the sender's buffer and read into the receiver's. The sender copies only what is
still unacknowledged when it has nothing else to send.
