# What cutline takes between snapshots

**The problem.** The projection of goodput assumes that cutline costs nothing between snapshots. A count by thread had put 1.5 memcpys of each snapshot on idle polling.
Ranks wait for each other, so what counts is not the sum on one node but the union over all nodes: 500 agents that wake at odd times stop a tightly coupled job 500 times as often as one.

**Method.** `scripts/idle-cost.py` joins nodes on the loopback, takes a snapshot, and reads each thread's `schedstat` twice. The machine was a virtual Xeon under a load of 75, where one wakeup
took about 100 µs, several times as much as on hardware. So trust the counts more than the times. Each figure is one run of 9 s, for a node with one core, eight ranks and no vote in etcd.

| Threads | Before: ms/s | wakeups/s | After: ms/s | wakeups/s | What changed |
|---|---|---|---|---|---|
| Files and supervision | 10.4 | 177 | 2.6 | 39 | Two threads polled the ranks' queues of files every 20 ms. They now sleep on a futex that the rank wakes. |
| The control loop | 7.5 | 66 | 7.0 | 64 | Only its phase. It has 20 ticks, 10 messages and 16 rounds of the ledger's in each second. |
| The watchdog | 2.1 | 2 | 1.1 | 2 | It keeps its files of `/proc` open, and skips `status` for a thread in an ordinary sleep. |
| Eight checkpointers | 1.3 | 17 | 0.8 | 16 | Only their phase. |
| All | 22.2 | 268 | 13.3 | 129 | |

Every periodic look of the agent and of the checkpointers now falls on a multiple of its period in the job's time (`until_look`), so all nodes lose the same instants. No period has grown.
The gain of that was not measured, since it needs many machines and a tightly coupled load.

With 128 ranks on each of two local nodes, before the change, the watchdog took 17 ms/s in one piece, the files and supervision 30, and the checkpointers 55 between them. That was not measured again.
Above 63 ranks, and before Linux 5.16, the copier still polls, since the kernel waits for at most 128 futexes at once.

## What stands in the way of zero

- **A voter of etcd takes 30 to 45 ms/s and wakes 800 times a second**, three times as much as all the rest, and at odd times. `GOMAXPROCS=1` cut its wakeups by a quarter and its time by a tenth, and was not taken.
  The cure is to let spares hold the votes, which was not built.
- The tick of 50 ms is what notices a leap of the clock, and so guards the leases. It stays.
- The ledger's own rounds do not keep to the grid yet.
- The proxy took 540 ms/s for 38,000 messages a second. That is the price of messages, and not of being idle.
