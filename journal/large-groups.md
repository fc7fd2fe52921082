# The protocol at 5,000 nodes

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

## Where it stands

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

## What is left
- Every node gets the whole record, so an inner node sends about 4.6 KB for each node of the group in each snapshot.
  The sum over the group is quadratic: 5 GB at 5,000 nodes, beside 80 TB of images at the reference load. We left it,
  because it is what lets any node take over, or answer `status`, with nothing more to fetch.
- The coordinator looks at every node ten times a second. At 5,000 nodes that is over a tenth of a core.
- Loading and copying take no time to speak of in the simulator, and the network has no limit of bandwidth.
- Memory for each node was not measured, since simulated nodes share the bulletin. The whole run of 5,000 took 0.8 GB.
