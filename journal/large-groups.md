# Large groups

`cutline-sim scale` runs eight ranks to a node through a start, two snapshots, the loss of a host and the loss of the
coordinator. Bytes are those of the real encoding. The coordinator's time is real time inside the protocol, without
encoding or TLS, one run each on a heavily loaded machine; all else follows from the seed.

## What was quadratic
At 500 nodes, for the busiest node:

| | Before | After | Cause, and cure |
|---|---|---|---|
| Start, bytes | 417 MB | 1.5 MB | Everybody hung below the coordinator, and each arrival sent all of them the roster. Now surplus children are sent on, and arrivals are published in batches. |
| Coordinator's death, bytes | 146 MB | 10.7 MB | Everybody asked the same three members, and each got a whole bulletin. Now nodes ask their parent's neighbours, who answer only if they have a newer pulse. |
| Snapshot, messages | 350 | 95 | Each late tally went up by itself. Now a subtree follows up once a pulse. |
| Snapshot, time | 917 ms | 129 ms | Each of those caused a decision, and each input rebuilt the orders. Now decisions are paced, and orders built once for each. |
| Idle second, bytes | 204 KB | 16 KB | Unchanged facts went up on every pulse. |

Sending the roster as differences was considered and not built: each node would rebuild its own copy for every arrival.

## Where it stood after that

| Nodes | 16 | 128 | 1,000 | 5,000 |
|---|---|---|---|---|
| Snapshot: most messages from one node, pulses aside | 80 | 94 | 95 | 79 |
| Snapshot: ledger writes | 3 | 3 | 3 | 3* |
| Snapshot: most bytes from one node | 69 KB | 0.5 MB | 4.6 MB | 17 MB* |
| Snapshot: coordinator's time, over 3 to 4 s | 3 ms | 30 ms | 0.23 s | 1.5 s |
| Idle: most bytes a second from one node | 1 KB | 2 KB | 18 KB | 71 KB |
| Idle: coordinator's share of a core | 0.01% | 0.2% | 2% | 17% |
| The ledger's record | 1 KB | 8 KB | 67 KB | 349 KB |
| Start: most bytes from one node | 53 KB | 0.8 MB | 3.3 MB | 18 MB |
| Silent death of a host, until all run | 4.5 s | 5.3 s | 6.4 s | 6.7 s |
| The same of the coordinator | 7.9 s | 7.9 s | 7.6 s | 8.3 s |
| Coordinator's death: most bytes from one node | 0.1 MB | 2.1 MB | 22 MB | 108 MB |

\* The third write, and its bulletin, came after the measurement had ended. With it, expect about 23 MB.

## What was left
- Every node gets the whole record, so an inner node sends about 4.6 KB for each node of the group in each snapshot.
  The sum over the group is quadratic: 5 GB at 5,000 nodes, beside 80 TB of images at the reference load. We left it,
  because it is what lets any node take over, or answer `status`, with nothing more to fetch.
- The coordinator looks at every node ten times a second. At 5,000 nodes that is over a tenth of a core.
- Loading and copying take no time to speak of in the simulator, and the network has no limit of bandwidth.
- Memory for each node was not measured, since simulated nodes share the bulletin. The whole run of 5,000 took 0.8 GB.

## The second round
[journal/early-scaling.md](early-scaling.md) has the present figures. They cannot be set beside those above byte for byte, since
the simulator's names were then four letters long. That had hidden the one hard limit.

**The record did not fit.** With real names, 5,000 nodes and an archive (three commits), it is 2.1 MB, and etcd takes 1.5.

| Option | Verdict |
|---|---|
| Raise etcd's limit | Not possible on a site's own, and every member keeps thousands of records in memory. |
| A digest in the ledger, and the manifest in the stores | Smallest, but a second thing that must be durable before a commit, and fetched before any takeover. Not built. |
| Differences on each link | Helps the tree and not the ledger. Not built. |
| zstd, for the record and the bulletin | Chosen (bdc05cc). 2.1 MB becomes 0.79, of which 0.48 are digests. No rule of the protocol changes. |

A bulletin is now also encoded once and not for each child, and a read of the ledger fetches and decodes nothing when the
record is the one that the reader has. The sum over the group is still quadratic, and still 0.006% of the images.

**The coordinator's time** was 17% of a core at 5,000 nodes, idle, because it decided everything afresh ten times a second.
With running ranks and no news it now does so every two seconds at that size, or as soon as somebody could be overdue, and its
index of holders is flat (75813ee). That made it 3.6%, and a snapshot 1.05 s instead of 1.6.

## What broke on real processes
The simulator has no processor to run out of, and showed none of these. Up to the last two rows the machine was shared
with other work, and a run got perhaps a quarter of it.

| Size | What happened | Cause, and cure |
|---|---|---|
| 96 ranks | One restored rank in a few hundred died of SIGSEGV, at every try. | Not scale, but odds of 1 in 512, in a new way of writing images that was minutes old. When the keeper's stack ended on a 2 MiB boundary, the clone released its top page, the kernel wrote to it (`rseq`), and a second pass saved it again as zeros. Fixed. |
| 250 nodes | Nothing, but by reading: every node read all of `/proc` at each restore, and the coordinator probed every process 20 times a second. | A node with no children skips the first; the second is paced. |
| 500 nodes, and 160 on four cores | The first snapshot starved the pulse, all were given up, and the calls that followed kept it so. | Three things. The key exchange was P-384, not the X25519 that we had documented, and took over 8% of all time (055533d). Every node called the coordinator first: 315 calls for a freeze of 1.5 s among 300, now 33 (81f7b61). And with over eight local nodes to a core, all threads but the driver's now run at a lower priority. |
| 1,000 nodes | The first coordinator was deposed during the start. | The command did not read its nodes' events until it had started them all, and the pipe was full after 561. |
| 1,000 nodes | With no rank running, the roster rose and fell for a minute. | A refusal says how many machines there are, so each arrival went to everybody after all: 152 bulletins for 199 arrivals, now at most 20 (43aab20). On the shared machine this alone did not end it. |
| 1,000 nodes, quiet | One node was given up during the first snapshot. | Not seen again, in two runs, since the coordinator [doubts itself when many are late](crowds.md). |
| 4,000 ranks, quiet | The first snapshot cost the coordinator its office, and the next did not commit in 40 s. | Two things. We counted 30,700 threads, and with `pid_max` raised from 32,768 the nodes stopped dying. A crowded machine now has no thread for a rank's record, which leaves 27,700, and a copy that gets no thread is ordered again. We took that for the whole cause, but the next run lost three coordinators: with 10,000 threads runnable a driver starves. Silence now has slack there, the other threads give way further, and the driver does not share their heap's lock. We changed those three together. |
| 1,000 agents of a cluster, one working folder | A restore had not ended after 40 s, with all cores busy. | Each node listed the shared journal once for every block, to find stale ones: cubic in all. Now once. A restore there still takes 24 s. We suspect the other listings that each node makes, but have not profiled it again. |
| 500 and 5,000 nodes, simulated | `endure` never ended. | We blamed the program's remaining steps, and hurried them, to no effect. The oracle worked out the whole plain run again for each node that exited. |

One thing seen on the way: with addresses randomised, 64 ranks filled 2.3 GB of stores, and without, 0.46 GB. A chunk includes
its address, so the ranks of a node do not share their libraries. At 2 GB a rank that is nothing; here it decides what fits.
