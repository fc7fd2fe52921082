# B987: A forwarded signal is undone by a resume, by its machine's death or by a suspension (fixed)

It was a known issue that a resume did so. Independent testing of the record of requests found the other two.

**How it showed.** The ranks acted on SIGUSR2. The command was then interrupted or killed; or under `--join` the machine that had got the signal died; or a suspension had already made its cut.
Each time the run went on from before the signal, and ended with 0 without a word.

**Cause.** Only the memory of the node that got the signal knew of it.

**Fix.** The command no longer signals anybody. It asks a node, again and again, until the ledger has a note of the signal, with the last snapshot that had been opened by then.
The coordinator releases the note once the archive has it too, and opens no snapshot meanwhile. Each host passes a released signal on once, ahead of any later snapshot, and one is taken at once.
A suspension or a drain takes up to two more snapshots, if signals overtake them. Any start of ranks from a snapshot that a note covers stops with 65.

| Considered | Why not |
|---|---|
| A file on each node | It is lost with the node, and another allocation never sees it. |
| Each node notes the signal that it was sent | A host whose ssh line is down gets none, and its ranks alone miss it. |
| Clear the note in the write that stops the run | A command that is killed just then has told nobody. So the command leaves a receipt after its message, and only that clears the note. |
| Deliver the signal again after a restore | The ranks are then at an earlier step than the sender has seen. |

**Cost.** A signal arrives a few writes to the ledger later, and costs a snapshot. While the archive takes no note it is held, and after `--rank-timeout` the run stops with 65.
The record has format 6. A finished job's record of format 5 is still read whole, and an unfinished one goes on with its own build.

**What no system can close.** A command that is killed between getting a signal and noting it has passed it to nobody, like a killed `mpirun`.
`scancel --signal` on a step reaches the ranks without cutline, and is noted as soon as the nodes have it too.

**Tests.** `tools/sim/tests/promises/signals.rs`, and `a_resume_after_a_kill_does_not_undo_a_signal`. The older test of a restore killed a rank some time after the signal, which the new snapshot would now outrun. It kills one at a fault point of that snapshot.
