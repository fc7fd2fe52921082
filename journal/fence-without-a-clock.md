# A fence without a clock

## The problem
A rollback waited until the old incarnation's leases had ended. Three reproducers ended with 0 and wrong files all the same: a call that was already in the kernel
([B100](bugs/100-returning-nfs-client.md), [B73](bugs/073-what-hangs-never-failed.md)), a rename that an NFS client sent again after the job's end (B100), and a frozen run
whose own ledger gave it a new lease after another run had finished the job ([B25](bugs/025-two-runs-on-one-archive.md)). A lease says when no call may *begin*, by one ledger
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

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### A rank that thaws

A rank checks its node's lease before each change, and again before it is told any result, and a restore outwaits every lease. For the length of the
change its thread has a timer for the lease's end, which holds it back if it is frozen between the check and the call. A rollback has one too, and fails instead of waiting.
Without a timer, as when `ulimit -i` is used up, nothing is changed.

A store to a mapping checks nothing. So in a process that has mapped a file for writing, each thread has a timer for the end of the lease. It stops the
thread, frozen or not, before its next instruction, and until there is a lease again. Such a child gets one more thread, which keeps putting the timers off.

### Calls that come late

No timer stops a call that has entered the kernel, or a machine whose clock has stood still. So each incarnation has a *gate*, which is a directory in each journal.
A thread marks the gate before it changes a file, and a rollback begins only when it has removed the gates of all earlier incarnations. Calls on excluded paths leave no mark.

| Who is in a call | Its mark | What the rollback does |
|---|---|---|
| A process of the job on the same kernel | A read lock on one byte of the gate, which names the thread | Stops the process, which lets the call return, and then kills it. |
| An agent on the same kernel | The same | Waits until the thread has left or is frozen. Its timer keeps a frozen one from making another call. An agent that a debugger holds is killed. |
| Another machine, in a rename, a removal, a change of a directory's attributes or a rollback | A *ticket*: a symbolic link in the gate, which names machine, boot and thread | Waits. The server removes only an empty directory, and adds no ticket to one that it has removed. |
| Another machine, in a creation | A ticket | Warns, with the name. |
| Another machine, in a write | The note that the file is open, after which the writer has asked the server whether the gate is still there | Gives the file a new inode, except on Lustre and GPFS. Their caches are coherent, so each write looks at the gate first, and one that is under way is left to their evicting a lost client. |

An agent does not kill a rank that holds a ticket before the server has answered its call, since an NFS client goes on sending the request of a dead process. It returns the
tickets of its machine's earlier boots, and of its own ranks that it knows to have died outside a call. If something else has killed a rank in its call, or an agent in its rollback,
the ticket stays, and the restore waits as for a lost machine. FUSE needs no such wait, since a killed process stays there until it has its answer.

A gate that has gone with its journal is closed too. A lease that has run out is renewed only when the gates have been found open, so a run that
thaws after another has taken its files over changes nothing, whatever its own ledger says.
