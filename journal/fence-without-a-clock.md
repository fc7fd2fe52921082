# A fence without a clock

## The problem
A rollback waited until the old incarnation's leases had ended. Three reproducers ended with 0 and wrong files all the same: a call that was already in the kernel
([B100](bugs/bug-100-returning-nfs-client.md), [B73](bugs/bug-073-what-hangs-never-failed.md)), a rename that an NFS client sent again after the job's end (B100), and a frozen run
whose own ledger gave it a new lease after another run had finished the job ([B25](bugs/bug-025-two-runs-on-one-archive.md)). A lease says when no call may *begin*, by one ledger
and by clocks. The rollback needs to know that none is *in flight*. [The manual](../docs/design/undo-journal.md#calls-that-come-late) has the design.

## On one kernel
| Option | Result |
|---|---|
| Each process locks a file for its whole life; the rollback kills the holders and takes the lock | The prototype. It costs nothing for each call. But a rank that is stuck on an excluded file system cannot die, and so would hold up the restore for ever. It also has no answer for an agent, which must live to rejoin. |
| A counter in a mapped file of the journal | Not built. It needs no system call, but a full, frozen or read-only disk turns a store into a hang or `SIGBUS`. |
| **A lock for each call, whose byte names the thread** | Chosen. Four more system calls for each change. Only a process that is really in a call is killed, and a frozen agent is left alone. |

The lock is on the gate's directory and not on a file, because NFS and FUSE keep a directory's locks in the client. So one object serves both halves, and no lock needs a lock manager.

## On a file server
| Option | Result |
|---|---|
| Delete by a rename into the gate | What there was. It never waits, but it cannot fence a rename, and it showed the name `.cutline.deleted.*` in runs with no failure. Removed. |
| **A ticket around each change of a name** | Chosen. Two more requests. A machine that dies with one makes the restore wait for a person, which no design avoids: a server cannot tell a dead client from one that is cut off. |
| A ticket around the first write to a file too | Not needed. The note that gives the file a new inode is on the server before the write. If the gate is still there after that, the rollback will see the note. That is one request in place of two, and nobody ever waits for it. |
| A ticket for each call of a rollback | Not built. A rollback also repairs files in place, and its cached writes would need a fence of their own. It holds one ticket throughout, at the price of a wait if just that machine dies just then. |
| A new inode on Lustre and GPFS too | Not built. It would copy every open output in each restore. Their caches are coherent, so a plain `statx` of the gate before each call sees a rollback. Neither was at hand, so this is untested, and so is its cost. |

## Wrong guesses
- *A dead process has no call in flight.* True for a disk and for FUSE, but an NFS client goes on sending. And a node that is cut off kills its own ranks after some seconds, which would
  have destroyed the only evidence. So a process with a ticket gets `SIGSTOP`, which takes effect when its call has returned, and `SIGKILL` only then.
- *A stopped thread is between two calls.* Not if a debugger has stopped it at a call's entry, which is how the reproducer works. That thread is killed.
- *Tickets end B25.* A thawed run writes to files that it has open, and stores to mappings, without asking anybody. So the agent looks at the gates before it renews a lease that has run out.
- *Making a gate is just a `mkdir`.* A thawed agent would make its old gate again. A gate is now made under a random name, and linked only if no later incarnation has begun.
- *The agent can keep its mark while it waits for a lease.* A node that is cut off waits for ever, and would hold up the others. It leaves the gate first.
