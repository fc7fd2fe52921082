# B987: A resume undoes a forwarded signal (fixed)

**How it showed.** The ranks had SIGUSR2, the command was interrupted three seconds later, and the resumed run ended with 0 as if it had never been signalled.

**Cause.** A node remembered the last signal in memory only. So a restore within one command stopped with 65, and a new command knew nothing.

**Fix.** The command no longer signals anybody. It asks a node, again and again, until the ledger has a note of the signal, with the last
snapshot that had been opened by then. The coordinator releases the note once the archive has it too, and opens no snapshot meanwhile.
Each host passes a released signal on once, ahead of any later snapshot. Any start of ranks from a snapshot that a note covers stops with 65.

| Considered | Why not |
|---|---|
| A file on each node | It is lost with the node, and another allocation never sees it. |
| Each node notes the signal that it was sent | A host whose ssh line is down gets none, and its ranks alone miss it. |
| `srun` carries the signal, as before | Slurm gives it to the ranks at once, before any note. |
| Clear the note in the write that stops the run | A command that is killed just then has told nobody. So the command leaves a receipt after its message, and only that clears the note. |
| Deliver a signal that came during a restore afterwards | The ranks are then at an earlier step than the sender has seen. |

**What no system can close.** A command that is killed between getting a signal and noting it has passed it to nobody, like a killed `mpirun`.
`scancel --signal` on a step reaches the ranks without cutline, and is noted as soon as the nodes have it too.

**Tests.** `tools/sim/tests/promises/signals.rs`, and `a_resume_after_a_kill_does_not_undo_a_signal` in `tests/tests/launching.rs`.
