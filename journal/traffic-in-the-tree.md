# Traffic in the tree

The figures are of the work that was kept in e3d2a988, and have not been measured again since it was ported.

## Changes go down

Every node was sent the whole record at each of its writes, and the whole roster at each loss.

| Option | |
|---|---|
| Typed changes in the protocol | Not built. Each new field would need one, and each simulated node a record of its own: 25 GB at 5,000. |
| Compress each part against the last on its link, with zstd's prefix | Chosen. The protocol is as it was, and a checksum shows a wrong base. |

Megabytes sent by all nodes (and by the busiest), from `cutline-sim scale`:

| | 1,000, before | After | 5,000, before | After |
|---|---|---|---|---|
| Start | 87 (2.1) | 103 (2.4) | 2,512 (12) | 2,520 (12) |
| Snapshot | 214 (4.0) | 65 (1.6) | 5,175 (19) | 1,500 (7.0) |
| Loss of a host | 256 (4.8) | 18 (0.9) | 6,363 (24) | 326 (3.5) |
| Loss of the coordinator | 316 (8.5) | 28 (3.3) | 6,395 (36) | 362 (13) |

A start is no better, and at 1,000 it is worse, probably since the parts no longer share their names. A snapshot still grows with the square of the group, because every node gets every new digest. Every node also still decodes the whole record.

## Merged output comes up

A relay passed each connection on, so the printer had one for each printing node, and synced for each. Now a relay sends all the batches that wait as one, and shares out the receipt.
It does not merge two batches that have the same stream: the printer records a batch only after all of it is printed, and would print a resent line twice. The gain has not been timed.

A relay that only waited for batches would hide the failure of its idle connection, and a child's next lines would then count as perhaps printed (B1303).
So it also reads from that connection while it waits, and drops its children when it fails.

The printer kept 64 transcripts open, and closed all when it needed one more: 1,733 opens for 1,920 lines of 96 ranks. It now keeps an eighth of its limit on descriptors, and closes one at a time.
Closing the least recently used would still miss every time, since ranks print in turns. It closes the one just before the new one, which even with room for only 64 takes under 860 opens.
