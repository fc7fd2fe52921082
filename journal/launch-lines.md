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

## The exact rules

[The guide](../docs/guides/job-scripts.md) has the common cases. These are the details and the rare cases that it leaves out.

Write `::` between the programs: `sbatch` removes a single colon, and the script refuses a line that may have had one. If a lone program's
own arguments read like `-n 4 PROGRAM`, end the line with `::`. A plain `srun` splits its line at a colon, so use `cutline run --multi-prog` there.

job.sbatch starts one `cutline run` on each node, and keeps the allocation when a node
dies. Five minutes before the time limit (`--stop-before`) the run suspends, and the script requeues it. It also runs
chains of segments, whose archives are `cutline-archive-JOBID/segment-N`. That margin must
cover one snapshot and its archiving. Snapshots go under `$TMPDIR`, or `/var/tmp` if that is in memory. A `--dir` in memory is
refused without `--allow-memory-store`. If that place is small or shared, give a `--dir` on the
nodes' own disks. The step's key is derived from `~/.config/cutline/key`, so the nodes must share your home folder, or
be given a `--key` to derive it from. No machine can join an allocation: once the spares are gone, the run waits a minute and is requeued.

A step that you start yourself on several nodes needs `--archive` if its job has a time limit, and is refused without. If there is no limit, a step with no archive can be resumed
only on the same nodes.

If no snapshot can be begun for a minute, the run suspends on its last commit, with a warning, and `cutline suspend` fails.

The script and its `srun` run on the first node, which may die too. So the nodes append to the job's output files themselves, which must be on
shared storage, and when their run has ended or suspended they requeue the job if the script is silent. On NFS, standard error then gets a file of its own.
The job is also requeued if a node hangs at the end of a step, and if it has lost a node and another segment is to start. If the first node dies
during a `BEFORE` or `AFTER`, the job sits until its time limit; submit it again. **A script of your own has none of this**:
nobody requeues it. After the death of `srun`, all the job's lines are printed again to the job's output file.
