# B422: With `--hostfile`, the loss of the command's own machine stops the run (open)

**How it shows.** The command that has started the nodes by ssh is killed, or its machine dies. The nodes stop at once, and the run stands still until somebody types the command again. It then resumes from its last commit.

**The cause.** That is by design, as under `mpirun`: the command is the only one to print, to feed standard input and to return the exit code, and nodes that outlived it could not be stopped with Ctrl-C.

**Not fixed.** No fix has been tried. Nodes that go on alone, and a command that attaches to them again, would be a new feature. A run that must outlive every machine is started with `--join`, or under Slurm.

**The test.** `limits/b422_loss_of_the_ssh_launcher_stops_the_run.py`, which is expected to fail.

**Found by:** not recorded.
