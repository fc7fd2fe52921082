# How the coordinator and the agents talk

## The problem
Any machine may die at any step of a snapshot or a restore, the coordinator and the inner nodes of the tree
included. With commands and replies, each of those deaths needs its own recovery: who resends what, and what a
new coordinator must ask. A snapshot has four steps and a restore five, times three kinds of victim.

## Options
These were weighed on paper. Only the second was built, so there are no figures for the first.

1. **Commands and acknowledgements**, summed up the tree. It sends the fewest bytes. But a sum cannot be
   corrected when a subtree moves to another parent, so mending the tree needs a protocol of its own.
2. **Publish the wanted state, report the actual state.** A bulletin goes down and statuses come up, on every
   pulse, whole. Inner nodes hold nothing but the statuses that they have not passed on yet.

## The choice
The second. Every failure of the control plane becomes the same case, "say it again", and the simulator found the
first version to pass its first 1,000 fault seeds as written. The price is bytes: the coordinator hears every
node's status on every pulse. The count of *messages* stays flat, because a node holds news back until its whole
subtree has some.

## What followed from it
- **One failure detector.** A status echoes the newest pulse, and a node is alive while its echo moves. That tests
  both directions, so a one-way cut needs no rule of its own.
- **One way to copy.** The second copy of a new snapshot, the repair of an old one and the fetch before a restore
  are the same order: "fetch this piece from there". A copy counts when its holder lists it, and stops counting
  when it no longer does, so a wiped disk corrects the books by itself.
- **No manifest object.** The ledger's record holds one digest for each block, about 100 bytes with its holders.
  That is 0.5 MB at 5,000 nodes, inside etcd's limit, and saves storing, copying and repairing a manifest.
- **A refused connection proves nothing.** It would find a killed agent four seconds sooner, but a firewall that
  rejects for a moment looks the same, and would cost a rollback. Only on one machine, where the process group
  can be seen to be gone, is death taken as known at once.

## A step that the first design did not have
Snapshots begin with *prepare*, before any marker. A file that two ranks write is a channel too, and checking it
for a newer epoch at every operation would cost round trips on a network file system. With prepare, a rank checks
only between that word and its cut. It also lets a rank that is inside `system()` put the snapshot off before
anybody else has paid for a clone.
