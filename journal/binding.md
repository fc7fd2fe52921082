# Binding ranks

**The problem.** `--bind-to core` was all there was, so a rank with threads had one core or the whole node. With `OMP_PROC_BIND=close` every unbound rank pins its threads to the same
first cores. A lab's trial of miniWeather, two ranks of two threads, had not ended after 60 s where a plain run took 12.

## Where the topology comes from

| Option | For | Against |
|---|---|---|
| Link libhwloc | It is what `mpirun` uses, and knows broken firmware | The command would not start without it, and its soname differs between versions 1 and 2 |
| Load it if it is there | Starts everywhere | Needs the next option too, and two nodes of one job could bind differently |
| Build it in | Starts everywhere | A C build with autotools for every install |
| **Read sysfs** | A few files for each processor. They are hwloc's own source on Linux | No corrections for firmware, and no distances to devices |

No option that we take needs more than which processors share a core, a cache, a NUMA node and a socket. hwloc was not built, and no timing was compared. The reader is tested on a made-up
tree with two sockets, since the test machine has one socket and no hardware threads.

## The choice of cores

A rank's processors are a function of its slot on the node, so a table tests every option. The slot is the lowest free one, which keeps a block that has moved aligned with the sockets.
The earlier rule counted on from the rank's number. It is kept for nodes on loopback, which share one machine.

An option alone would have left the trial's run slow, because its line had none. So ranks whose threads are pinned get an even share by default. Binding every job by default, as `mpirun` does, was
rejected: two jobs on one workstation would take the same cores.

## After a move

Threads had been bound again only if their old processors were still the rank's, and otherwise floated. Where the two sets overlapped, some were pinned and others ran over them. Now they are mapped in order.
The OpenMP runtime still holds the old numbers, and uses them for a thread that it starts later. Translating `sched_setaffinity`, as process ids are translated, would mend that, and has not been done.
