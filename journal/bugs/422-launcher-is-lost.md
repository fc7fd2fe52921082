# B422: With `--hostfile`, the loss of the command's own machine stops the run (fixed, given an archive)

**How it showed.** The machine of the command that had started the nodes by ssh died. The nodes stopped, and the run stood still until somebody typed the command again.

**The cause.** That was by design, as under `mpirun`: the command is the only one to print, to feed standard input and to return the exit code.

| Question | Rejected | Chosen |
|---|---|---|
| When do the hosts go on? | After any end of the command but Ctrl-C. `kill -9` would leave a job writing that its user believes dead, and a test promises that it does not. | When the line falls silent. A killed command hangs up, and a dead machine cannot. |
| What does the next command do? | Attach to the running nodes. It would ignore changed options and edited inputs, and then return 0. | Stop them and resume, with every check of a resume. That costs the work since the last commit. |
| For which jobs? | All. Without an archive nothing can reach such a job, and `--fresh` on other hosts would start a second one among its files. A batch system takes its machines back. | Those with an archive, outside a batch job. |

A host that goes on and finds no coordinator for twenty minutes stops: the others were interrupted while it was cut off. No test covers that.

**Left.** Without an archive the run still stops. The events of the time without a command are lost. A program that ends meanwhile has its files, but its last interval is run again by the next command.

**The test.** `the_hosts_outlive_the_commands_machine_and_a_further_loss_and_the_next_command_takes_over`. The old reproducer killed the command and had no archive; that still stops the run, on purpose, so it is gone.
