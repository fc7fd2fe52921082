# Launch lines that did not run what they said

**A coupled line under `sbatch`.** `sbatch` takes `:` for the separator of a heterogeneous job, and removes it even from the script's arguments. The ocean got
`-n 1000 ./atmosphere` as its own arguments, and the job ended with 0.

Putting the colon back would have kept the documented line working, but it is a guess: `./driver -n 4 ./tool` is a fair line too. So the job script takes `::`, and refuses
a further `-n N WORD` unless the word is surely no program. A first idea, to refuse only if the word is executable, would have run the ocean alone after a typing error.
The script's own `srun` splits at a colon as well, which nobody had seen since none ever reached it, so the colon is put back only on each node. `cutline run` itself does not take `::`,
which is an IPv6 address to many programs.

A plain `srun A : B` sets `SLURM_HET_SIZE` and is refused. We expected that inside an ordinary allocation too, but Slurm 22.05 does not set it there. The step then counts the second part's node,
waits for it, and ends with 69.

**Several tasks on a node (B912).** Further tasks compared themselves with the first through `/proc`, within time limits, and could not see variables or pipes. Each fix left another way.
Now every task refuses, and `surplus.rs` is gone.

**An allocation that is not used.** `cutline run` in the place of `mpirun` put both copies of every snapshot on one node. It was refused at first, and now starts its own step; see below.

**Job arrays.** The task's number is part of the job's description (B680). The last task's `SLURM_JOB_ID` also names the whole array, so `squeue` gave several lines and
`scontrol requeue` hit every task. It is named `ARRAY_TASK` now.

## In the place of `mpirun`

**Starting the nodes.** One way was an `srun` for each node in the place of ssh. That is 500 steps for 500 nodes, and the job would stop with the command's node. So there is one step, whose tasks are the
cluster that `srun cutline run` has always been. Only that way was built. PBS and LSF take the path of `--hostfile`.

**The exit code.** `srun` returns the worst code of any task, so a job that survives a loss would fail its script. The archive's note has the job's code, but may be an earlier job's, and does not know of a
printer's 65. So each task reports behind a token on standard error. With no report the command returns 69, whatever `srun` says. A node that hangs would keep `srun` for ever: once the job's end has been
reported, it gets `--rank-timeout`, counted only while nothing waits for a slow reader.

**Defaults.** A script for `mpirun` names no spare and no archive. Taking a spare from its nodes would slow every run, so the default is `--pack`, which slows only a run that has lost one. The type of a file
system does not say whether the default archive is shared, so every node has to find a file that the command has just made there. Requeueing is not a default, because it would run the script's earlier lines again.

**A wrong guess.** The step ran `env` by its bare name, and Slurm took the first file of that name on `PATH`, which could not be run.

**Options.** They are rewritten once into cutline's own, and every node reads the result. The scopes were tried on Open MPI 4.1 and Hydra: `-x`, `-env` and `-wdir` hold for one program, and so does an `--mca` after a colon.
`-x NAME` is dropped, since as `--env` it would make a resume compare `PATH` or a job's number.

**The network.** Each node could offer all its addresses, and each link try them in turn. But then messages would take a network that the heartbeats do not watch. So the command asks every node first, and all traffic takes one subnet.
It does not test that the subnet carries packets; if not, the nodes do not meet, and say so. Outside an allocation the user has chosen the names, and they stay.

**Drivers.** The variables that count tries could have gone on the list of those that are never compared. A model may read its try's number, to shorten its time step, so each recipe names them with `--ignore-env`.
payu resumed after `payu sweep` in a lab's trial, but a sweep also deletes output that was finished before the snapshot, and cutline takes that for a script's archiving. Its recipe keeps the directory instead.

## Uneven layouts

I/O servers get nodes of their own, with a few ranks on each. The job's shape had only a number of ranks and of blocks.

| Option | |
|---|---|
| The first rank of every block, in the record | 5,000 more numbers in a record that is near etcd's limit. |
| A note in the command's description | No new format, but a command would then not find its job in an allocation of another size. |
| **Runs of like nodes, as in `128x3,4`, and nothing for an even job** | A record of formats 5 and 6 gets one byte put in when it is opened. The label gets a key that an even job leaves out. |

Nothing in placement had to change, since a block never parts and a spare takes a whole one. Four places had divided the ranks by the blocks: the limits, the binding, and the choice of a proxy.

`srun`'s line, with `--het-group` or with `--nodes` before each program, is rewritten into `--layout` once. Each later program then keeps its own options for binding, since the servers differ
from the model in just those. Two lines stay as they were read before: equal `-N` that fit as `mpirun`'s ranks for each node, and an equal `--nodes` whose sum the allocation does not have, which
is a driver that repeats the job's options.

**An allocation of several components is still refused.** Its nodes may be unlike, and a block goes to whichever node is free. That would take kinds of nodes in placement, and a spare of each.
