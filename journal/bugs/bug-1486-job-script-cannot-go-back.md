# B1486: job.sbatch refused `--from N`, and a longer chain

**Found by** independent testing of the connectors, under real Slurm.

**How it showed.** A submission with the `--from N` that `status` offers ended with 2. So did one with `CHAIN_DIR` and a higher `SEGMENTS`.

**Cause.** The script always added `--from archive`, and `SEGMENTS` counted among the programs' inputs.

**Fix.** The script takes `--from` out, and notes the segment that it is meant for, so that no later one goes back after a requeue. Once a submission differs from the first, it passes `--ignore-env SEGMENTS`.
Unsetting the variable would have stopped chains that are suspended now, and 4b149fb3, to which a job may be handed over, lacks that option.

**Cost.** That one segment runs without `--from archive`. If a requeue finds its newest commit out of reach, it stops with 65, and has to be submitted without `--from`.

**Test.** `a_chain_goes_back_only_in_the_segment_that_was_under_way_and_can_be_made_longer`, in `slurm.rs`.
