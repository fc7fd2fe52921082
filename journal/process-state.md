# Restoring what a process has set, and refusing the rest early

## The problem
A restore silently dropped a rank's NUMA policy, its nice value, ten of its sixteen resource limits, its locked memory and more. We knew
from a program that set each of these and printed them after a node's loss, and from [CRIU's tests](zdtm.md), of which 28 came back changed.
Meanwhile we emulated things that nobody uses, such as queued datagrams, and refused the rest only at the third snapshot in a row.

## Where each thing is learnt
There were three ways to learn what a program has set.

| Way | For | Against |
|---|---|---|
| Note it at the call | Nothing is done in the pause. | It misses what a launcher sets before `exec`, as `numactl`, `nice` and `taskset` do. It also has to follow every `munmap` and `mremap`, and what each new thread inherits. |
| Ask the kernel in the pause | It is right however the state came about. | `smaps` walks every page. |
| Ask the kernel in the clone | It is right, and costs the program nothing. | A clone has one thread, and inherits no locks. |

We planned on the first, and in the end used it for nothing. Advice and `mbind` policies are inherited, so the clone reads them. Each
thread reads its own attributes as it parks, with ten system calls. Only locks need `smaps` in the pause, and `VmLck` in `status` tells whether
there are any. For a rank that sets nothing, the median pause of about 50 snapshots was 1.42 and 1.33 ms before, and 1.24 and 1.33 ms after.
Those timings are rough: the machine was busy.

Policies and advice are applied by the restorer, before it fills memory. Applying them afterwards with `MPOL_MF_MOVE` would have kept the image's
format, but that moves only pages that lie outside the policy's nodes, so an interleaved range would have stayed on one node. **Only a machine
with one NUMA node has been used.** What happens to missing nodes is covered by a unit test.

The host name goes through the environment, because the programs that a rank starts have to get it too.

## Descriptors
These are the descriptors that real programs held after `MPI_Init`, apart from files, as `strace` and `/proc` showed them.

| Program, each with threads | Held | Used for an instant |
|---|---|---|
| Open MPI 4.1 | two pipes, two `eventfd` | a UDP socket, to list interfaces |
| Open MPI 5 | the same, and two level-triggered `epoll` | the same |
| MPICH, and GNU OpenMP | nothing | nothing |
| Python with numpy, mpi4py and `asyncio` | as for Open MPI, an `epoll`, and a stream socket pair with no option set | sockets to `nscd` |

So datagram pairs and socket options are now refused. An option is found by comparing the socket with a new
one, so there is no list of options to keep complete. Two things were kept or added although the table does not show them:

- Deleted directories. We refused these at first, and that was wrong: the random test of files ended with a refusal, because one rank may
  delete a directory that another has open. A deleted *working* directory, which a program gets by removing its own scratch directory,
  used to come back inside the journal, where `..` led to the wrong place. It is now made and deleted again in its old parent.
- The connection to `sssd`, which the C library keeps after one `getpwuid` on most clusters. It comes back hung up. With Debian's `libnss_sss` 2.8.2
  and a small stand-in for the daemon, a rank connected again after its restore and got the same answers. The real daemon, and its mapped cache, were not run.

An edge-triggered `epoll` event used to come a second time after a restore. The kernel does not show which events are waiting, but
polling the `epoll` shows whether any is. If none is, the restore takes the events that adding the watches makes. If one is and only one
descriptor is ready, it is that one's. The remaining case is refused.

Refusing at the first snapshot would end a run for a socket that `getaddrinfo` holds at that moment. So the cut tries again for a second, or for three if the program is itself waiting for that cut. A name
server may take longer than that, and a socket that is connected to one only makes the snapshot give up.

## Leases
A snapshot killed a rank that held a file lease, because opening the file to save it breaks the lease. Keeping the lease only in our own memory
would have lost its one purpose, the signal. Giving it up for each snapshot would not cover the journal's reads in between. `F_SETLEASE` now
fails with `EINVAL`, as it does on file systems without leases.
