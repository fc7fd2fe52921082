# A rank is a tree of processes

**The problem.** Labs start models from scripts, with `time`, `timeout`, `tee` and Python drivers. A wrapper without `exec` was refused, and a lasting child kept every
snapshot waiting ([B92](bugs/092-never-saved.md)). The agent guessed, from two of three signs, whether such a child would ever end. The design is in [process-trees.md](../docs/guides/process-trees.md).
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

## What is left
A member that is killed, or leaves by a bare `exit` call, while its image is being written costs that snapshot. Memory that two processes share delays the snapshot, so Python's `multiprocessing` does.
[zdtm.md](zdtm.md) has the counts of CRIU's and DMTCP's suites. A container runtime is refused at the start, with the cure; starting the agent inside the container has not been built.

## The exact rules

[The guide](../docs/guides/process-trees.md) has the common cases. These are the details and the rare cases that it leaves out.

| What | After a restore |
|---|---|
| Process ids | `wait`, `kill`, `$!`, `$PPID` and a signal's sender give the old ones. A new process that the kernel gives one of those goes by an id above 4,194,304. |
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
