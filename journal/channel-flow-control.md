# Bounded memory, without hanging programs that count on buffering

**Problem.** Neither Open MPI nor MPICH limits what a libfabric provider has to buffer. Links must always be
drainable, or a marker waits behind data that nobody wants. And real programs send a great deal before anybody receives.

Two programs mark the ends (`tests/programs/channels/`, 4 ranks, one run each):

| | `flood`: 600 MB at a slow receiver | `eager`: 100,000 small and 200 x 60 KB, then the one that is awaited |
|---|---|---|
| Open MPI, TCP | a rank grows by 698 MiB | 3.2 s |
| Open MPI, shared memory | 0 MiB | hangs (killed after 15 s) |
| Ours, both media | 2 MiB | 1.5 s |

**Options.** Only the last was built. Unlimited buffering fails `flood`, and fixed credit fails `eager`, as the two
Open MPI rows show. Stretching whenever the receiver finds nothing to do fails a slow receiver that also waits for a
third rank. No local rule can tell that wait from a deadlock, so the rule is a price: credit doubles after a wait
that grows with the square of what is already held, and any match from that sender starts the wait again.

**Wrong guess.** At first only a thread that went idle stretched credit. A test that spun on a probe, and never went
idle, hung. Now every poll or probe that finds nothing counts, and time spent away from MPI does not.

## A flood on a starved machine

With a load of 150 on 32 cores, the test of a slow receiver failed once, at 33 MiB against its 32. The same program grew by 20-46 MiB in five runs of 40a6da01, and by 16-51 in five with the shortcut, with
or without snapshots. The likely cause is that the poll after each probe counts as a wait, so that a receiver which is descheduled for long enough grants more credit. That has since been [traced and mended](bugs/bug-2749-a-slow-receiver-grows-on-a-busy-machine.md), and the test is unchanged.
