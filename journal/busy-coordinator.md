# The coordinator of 500 machines is busy

**The problem.** On [500 machines of one core](where-the-time-goes.md), both full snapshots of a job with no fault ended in an election. The old coordinator was alive, but was given up, and the job rolled back.
With a third of the state, two snapshots committed. From the cut on, the coordinator's children hung up and called again, over 500 calls came too late to be answered, and it logged that etcd had not answered for 4.9 s.

**A wrong guess: the copies fill the network's queues.** We had just moved them from BBR to CUBIC. So all 500 machines sent to another for 7 s, while each timed an echo from a third.

| Connections | MB/s, median | Echo, ms: the median machine's median | The worst of all |
|---|---|---|---|
| None | | 3 | 99 |
| One, with a buffer of 256 KB | 40 | 4 | 204 |
| Four, with 256 KB each | 75 | 7 | 289 |
| One, BBR | 80 | 9 | 278 |
| One, CUBIC | 83 | 9 | 359 |
| Four, BBR | 78 | 11 | 349 |
| Four, CUBIC | 84 | 10 | 462 |

No delay came near a second, so no limit on the window was built. One connection is as quick as four.

**The cause: its thread got no core.** A copy had a lane for each rank at both ends, so about 25 threads shared the core equally. The coordinator's thread needs 4 to 5% of a core at rest and up to 12% in a snapshot, which is more than a
twenty-fifth of what the tunnels and the hypervisor leave. With that thread at niceness -10 on every machine, both snapshots committed. Even then it waited for the core for up to 2 s in 2 s. That run had another machine for its coordinator.

The same figures matter on large machines. Where each core has a rank, one rank loses that 4 to 5%, or the 3 to 4% that an etcd voter takes, and a coupled model runs at the pace of its slowest rank.

| Change | What it gives by itself |
|---|---|
| Above 64 nodes, the coordinator and then the voters stay spares, as far as there are spares. The coordinator is the last to get a copy. | No rank shares a core with them, and the coordinator's death costs no rollback. Shown in the simulator. |
| A copy has no more lanes than the machine has cores, and at least two. | Six threads at work on one core, where there were eighteen. |
| The control thread asks for the shortest slice, which needs no privilege. | A thread that works 0.15 ms in every 10, beside 24 busy ones on one core, woke 0.1 ms late and not 3.6; at worst 16 ms and not 59. Its share of the core is the same. |

| Not chosen | Why |
|---|---|
| A higher priority | It needs root. |
| A lower priority for the copies | Their doses must begin on time, and the ranks would then starve them. |
| A longer failure timeout | Every real death would pay for it. |

**Left.** A coordinator that is elected later is usually a host, and stays one. With fewer than six spares, some voters are hosts too.

**With all three,** on 500 other machines, seven snapshots of two jobs committed and no coordinator was deposed by one. They were not tried one by one there. [A restart of all](bugs/bug-2780-a-large-restart-takes-three-elections.md) still took three elections.
