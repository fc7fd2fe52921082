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

**An allocation that is not used.** `cutline run` in the place of `mpirun` put both copies of every snapshot on one node. It is refused until it can start its own step.

**Job arrays.** The task's number is part of the job's description (B680). The last task's `SLURM_JOB_ID` also names the whole array, so `squeue` gave several lines and
`scontrol requeue` hit every task. It is named `ARRAY_TASK` now.
