# A rank is a tree of processes

**The problem.** Labs start models from scripts, with `time`, `timeout`, `tee` and Python drivers. A wrapper without `exec` was refused, and a lasting child kept every
snapshot waiting ([B92](bugs/bug-092-never-saved.md)). The agent guessed, from two of three signs, whether such a child would ever end. It still does for a process that cannot be saved. What users see is in [process-trees.md](../docs/guides/process-trees.md).
The options that lost were reasoned about and not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who takes a child's image? | The thread that a signal finds, in the handler, on a spare stack | A checkpointer thread in each process: every `fork` and command of a shell would pay for it, though nearly all end between two snapshots. `pthread_create` in the handler takes locks that the thread may hold. |
| How are shared descriptors found? | Members lend all of theirs to the leader, whose survey already knows duplicates, pipes, socket pairs and deleted files | A table of descriptions with an owner elected for each: a second mechanism, and `kcmp` is often forbidden. |
| How does a child get the channels? | The lead passes before they are used, which looks like `exec` to the agent | Relaying messages through the root would cost every message. |
| What if the model exits before its wrapper? | It forks an heir, and really exits | Faking its death means faking `wait` and `SIGCHLD`. Handing the channels' state back needs a format for it. The price is that the model's memory stays. |
| How do ids survive? | One table for the rank, in which no two processes share an id | A namespace of ids needs user namespaces, which many centres turn off. |
| Who builds the tree again? | The agent's child, before `exec` | Restored parents would need the restorer's path and the images, and would load one after the other. |

**`wait` cannot be shielded, since it blocks.** The kernel restarts it with the id of the last life. Waiting with `WNOWAIT` and then reaping behind a shield would let the program's own
`SIGCHLD` handler reap the child in between, which it cannot in a plain run. So the call is made by six instructions that first compare the table's address, and a restore moves a thread that is
inside them back to their start. The result is translated by the table that the call was made under.

**`vfork` returns through no frame of ours.** Its result is translated in assembly, where no thread may park.

## Wrong guesses
- *A member can survey its descriptors as soon as it has stopped.* The search for duplicates flips `O_NONBLOCK` for an instant, on descriptions that running processes share. And a process that
  stops later may still move or lock the files. Both were found by reading, after the tests had passed. Members now leave duplicates to the leader, and survey again once all have stopped.
- *Every process of a rank handles or ignores the summons.* A child of `clone3` with `CLONE_CLEAR_SIGHAND` died of it. Only a process that has enrolled is signalled now.
- *A member that has stopped is always let go.* A leader that is killed, as at the job's end, withdraws no summons. Its members hung for ever in 5 of 32 runs under stress. They now also look whether the
  leader is still enrolled, and none of 48 runs hung.
- *Trees have made the snapshots of a rank that forks without rest slow.* On a busy disk they took seconds. But both ranks had sealed 0.12 s after the start, and the agent then synced one log of receipts for each
  child, some hundreds in a row. 6651ccef does the same: in ten seconds it made 406 such syncs and two commits, where the trees made 776 and two.

## The deadlock between a member and its own snapshot

After a restore, a process that finds a new file at a name that it polls asks whether a script can have heard of the open snapshot. It slept behind a shield until that snapshot was decided.
But the snapshot needs each member to report its image from a signal handler, which the shield defers. With five node losses in each run, 18 of 24 runs hung. `strace` showed the leader signalling one sleeping member without end.

Such a process now waits only for a snapshot that its whole rank has sealed. No other can have been committed, so no script can have heard of it. After that 122 of 122 runs were right.
The test is `a_member_that_polls_for_a_flag_does_not_wait_for_its_own_snapshot`.

The rule behind it is that no code may wait for a snapshot behind a shield, unless that snapshot needs nothing more of its process.

## Bugs

| Bug | What it was about |
|---|---|
| [B995, B996, B997, B1006](bugs/bug-995-killed-member.md) | Which deaths of a child fail its rank |
| [B998, B1005](bugs/bug-998-what-an-exited-model-holds.md) | What a model that has exited still holds |
| [B1052](bugs/bug-1052-child-misses-a-nameless-file.md) | A restored child looked for a file without a name |
| [B2500](bugs/bug-2500-edit-under-a-childs-mapping.md) | An edit under a child's mapping was missed |
| [B2300](bugs/bug-2300-start-time-changes.md), [B2304](bugs/bug-2304-snapshot-shows-as-a-child.md) | What `/proc` shows of a rank's processes |

## What is left
A member that is killed, or leaves by a bare `exit` call, while its image is being written costs that snapshot. Memory that two processes share delays the snapshot, so Python's `multiprocessing` does.
A container runtime is refused at the start, with the cure; starting the agent inside the container has not been built.

## The exact rules

[The guide](../docs/guides/process-trees.md) has the common cases. These are the details and the rare cases that it leaves out.

| What | After a restore |
|---|---|
| Process ids | `wait`, `kill`, `$!`, `$PPID` and a signal's sender give the old ones. A new process that the kernel gives one of those goes by an id above 4,194,304. |
| Start times | `/proc` shows the old ones. |
| Pipes and socket pairs | They join the same processes, and hold the same bytes. |
| Open files | Processes that shared an offset or a lock share it again. |
| Children that have ended | Their parent can still wait for them, and gets their status. |
| Groups, sessions and orphans | They are as they were. |
| A child's processor time | `time` and `wait4` count it from the last restore. The child's own clocks go on. |
| `CLOCK_MONOTONIC` | It goes on in each process, but the readings of two processes cannot be compared. |

The process that uses MPI, and the first process until then, is refused for what no snapshot could restore. Any other only delays the snapshot, for as long as:

- it runs without cutline's library, as an excluded static or setuid program does;
- it holds what a rank may not, such as a network connection, a named pipe or a device, or it has made a call that is refused in a rank;
- it has shared memory, a shared mapping of a file, a mapping of a deleted file, or a deleted directory in use;
- it has more than 253 descriptors, or one for a file on which the model holds an `fcntl` lock;
- it is stopped, or has dumped core and has not been waited for;
- the leader of its process group has gone, or it is in another session than its parent and does not lead that;
- its rank has more than 250 processes.
