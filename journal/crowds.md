# A thousand small machines

**The problem.** The real thousand have one core each, which the rank keeps busy and the network shares. A first packet
between two of them can take seconds when many begin at once. There is one try at that size, so the faults had to be found
by reading, and in the simulator. It now has a cost for answering a call, one at a time, and a lag for a pair's first call.

## What all did at once

| Who | Did | Now |
|---|---|---|
| Every tender | Called a stranger each second: a thousand first calls a second, for ever | Three confidants on open connections, one changed every 19 s |
| An etcd member that was not serving yet | Called 64 strangers eight times a second, and each then called all five members | Sixteen, on open connections; the crowd's worry takes 20 to 80 s to ripen |
| Every node without a coordinator | Asked the same member first, and one more every 200 ms, with P-384 | A member of its own choice, the next after 3 s, with X25519 |
| Every newcomer | Called the coordinator every 300 ms, and dropped each call after 3 s | Calls again after 5 to 14 s |
| The last newcomer to be answered | Deposed the coordinator after 9 s | Waits 14 s longer, and then its turn |
| Everybody, when the pulse stopped | Searched five addresses, three times a second | Stays with a parent that answers |
| Everybody, after an election | Got a new parent, since the roster moved up by one | Keeps it |
| The door | Turned out an honest caller after 250 ms, once 256 were waiting | After 3 s, while callers keep proving to be peers |

The second row is our best guess at why etcd once took 19 s to serve among 128. We have no log of that run.

## Simulated, with 990 + 10 machines that start in the same instant

One seed a row, before and after 44d8596. Times are until the ranks run. The ledger is not slowed.

| A call costs | A first call takes up to | Start, before | After | Power cut of all, before | After |
|---|---|---|---|---|---|
| 0 | 0 | 1.7 s | 1.7 s | 3.5 s | 3.5 s |
| 2 ms | 0.5 s | 11 s, 2 elections | 3.7 s | 3.7 s | 3.5 s |
| 2 ms | 2 s | 9 s, 2 elections | 7.4 s | 14 s, 2 elections | 7.8 s |
| 4 ms | 4 s | 57 s, 10 elections, 1,351 given up | 13 s | 26 s, 4 elections | 11 s |
| 8 ms | 4 s | not in 90 s, 20 elections, 2,421 given up | 18 s | | 20 s |
| 12 ms | 6 s | | **34 s**, 2 elections | | **40 s**, 2 elections |

Nobody was wrongly given up in the later version. Its limit is that all still call the coordinator once. Gossiping its address, so
that a newcomer hangs below a confidant, would remove that. It was not built: the first read of the ledger is also where a
node learns that its job has ended or been replaced.

A first version retried every 4 s, the same for all. At 8 ms a call the queue was longer than a caller's patience, so nearly every
call was answered too late, and the coordinator was deposed.

## Whose fault a silence is

| Option | Verdict |
|---|---|
| A limit that grows with the group | Every real death would pay, and R may grow by only half. |
| More time for those below a silent parent | Covers one cause of three, and the real tree is not always the roster's. |
| More time for all while more than eight are late | Chosen. It covers a dead parent, a slow coordinator and a slow network. One death is known as soon as before; nine at once take 12.9 s. |
| Half as long again after a near miss | Chosen too, for the single machine that stalls. |

Leases do not depend on any of this. They end as before, so in a turmoil ranks wait before they change a shared file.

Two things came out on the way. Blocks were placed on machines that were silent but not yet given up, and each that came back then
caused a fence: 177 bulletins for 199 arrivals. And a dead leaf's parent held all news for it, so each stage of the restore went
up with the pulse: 5.8 s from the death to running, and now 4.8.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### The tree

The coordinator publishes a *desired state*: the record, the roster and its orders. Every agent answers with a *status*:
what it runs and what it holds. Both say how things are, not what has changed, so nothing is ever resent or undone.
On the wire each of the three parts is compressed against the last on the same link, so that only its changes travel. A new link starts with the whole.

The roster defines a tree of fan-out 16. Five times a second a numbered *heartbeat* goes down it, and each status echoes
the newest. A child gets the next heartbeat only after answering the last, so both ends learn of a cut in either
direction. A node that hears no heartbeat for 0.9 s dials the coordinator, its parent and its parent's neighbours in
turn (deep in the tree, the coordinator last), and stays wherever the heartbeat comes through. News goes up when a whole subtree has carried out the desired state,
so a node's messages for a snapshot depend on the fan-out and not on the group.

| After | Without | Follows |
|---|---|---|
| 4.3 s | a node's echo | the coordinator gives it up, if it is itself in touch with the ledger |
| 4.3 s and a turn | the heartbeat | a node stands for coordinator, if it is itself in touch with the ledger |
| 3 s | the ledger | the lease ends, and ranks wait before they change a shared file |
| 8.6 s | the ledger | the coordinator steps down, with a warning |
| 12.9 s | the heartbeat | a node ends its own ranks |

`--failure-timeout` replaces the 4.3 s, and adds as much to the last two rows. It never lengthens a lease. `timeouts.rs` tests how these relate.

Time during which a node was not running does not count against anybody else. A wrong suspicion costs a rollback
and never a right answer: nothing below rests on a suspected node being dead.

Above 64 nodes, whatever all would do at once is spread over a time that grows with the group (`crowd.rs`).

- **Turmoil.** While more than eight nodes are late by 1.2 s, and for 2 s after, the coordinator doubts itself, the network and
  the inner nodes. It then gives a node up only after 12.9 s. So a whole rack's death is known that much later.
- **A near miss.** For two minutes after a single node has come back from over 2.15 s of silence, the limit is 6.45 s.
- **Only the first level searches at once.** A node with no new heartbeat repeats the old one, and its children stay with it for
  up to 8 s. A new coordinator takes the old one's place in the roster, so that nearly all keep their parents.
- **Joining is slow to insist.** A node that has heard no heartbeat yet calls again only after some seconds, each at its own pace,
  and gives a new coordinator 15 ms more for each node before it stands itself.
