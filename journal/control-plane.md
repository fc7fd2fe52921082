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

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### A snapshot

**Prepare.** Every rank learns that snapshot *e* is coming. Nobody is paused.

**Cut.** A rank cuts on the order or before its first marker for *e*, sends a marker on every open channel, and
records each incoming channel until that channel's marker. A new channel begins with a marker too. Each rank
reports a *tally*: the sum of a 128-bit hash of (sender, receiver, bytes) over what it had sent at its cut, and the
same over what it had received or has recorded. It reports again if a channel that it did not know of changes that.

**Seal.** When the sums over all ranks are equal, the records are closed and the pieces synced.

**Commit.** When each piece is on enough nodes, by those nodes' own recent word, one swap commits it.

A snapshot may be aborted at any point before that. A rank then passes into epoch *e* without saving anything, and
so does any rank that meets its marker without having prepared *e*.

A rank that waits for a message reports its channel counts, with its cut and in its node's status. If every rank is blocked and the counts agree, the job is
deadlocked, and a snapshot other than the first is aborted before its seal.

### The fault model

Survived, in any number and at any moment: crashes and power cuts, of all machines too; freezes; cuts in one or both
directions, between any two machines or towards the ledger; resets and delays; disks that come back empty or old;
damaged pieces; full, slow and hung disks; ranks that are killed, stopped or stuck in the kernel; ledger outages, and writes that land after their timeout.
The ledger itself does not survive every mix of old and empty disks among its own members; ledger.md has those cases.

Not survived:

| Fault | What happens |
|---|---|
| Every copy of one piece is destroyed before repair. With two copies, that takes two machines at once. | The run stops with code 65. If a holder is only away, the restore waits and names it, unless its copy was too new to be in the record; the same command then resumes once it is back. |
| The ledger loses confirmed writes. | The run stops with code 65, provided that some node has seen them. |
| Monotonic clocks run more than 5% apart, or one stands still while its virtual machine is paused. | A lease may outlast the wait for it. The gate still keeps old ranks from the files, except from a log on NFS that others append to. The time of day does not matter, and a single leap ahead is allowed for. |
| A machine is lost in the middle of a rename or a delete on a file server. | The restore waits for it, by name. |
| A file system hangs for several machines at once. | The job waits, with a warning, and goes on when it answers. No spare could help. |
| A node lies, or its memory is corrupt. | Nothing is promised. |

These cost more than one might hope, but no answer:

- If a spare succeeds a coordinator that had ranks, or one dies during a restore, the ranks run again in about 8 s plus loading, against 5 s.
- A ledger outage of more than about 13 s costs a rollback.
- A node that reaches the ledger but no peer can seize the job, and so cost a rollback. It waits sixteen times as long
  before the second try, and 18 minutes after the last write before any later one.
- Events come from whichever node is the coordinator. A commit or the job's end may be announced twice, by a
  coordinator and by its successor; any other event may be lost with the one who was about to write it.
  A coordinator that is deposed while it runs may announce one last confirmed decision after its successor's first.
