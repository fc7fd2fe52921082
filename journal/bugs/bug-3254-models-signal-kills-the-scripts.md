# B3254: Slurm's signal for the model killed the scripts and the deferred commands (fixed)

Independent testing of a lab's batch jobs, by a model, found this. After `scancel --signal=USR2` most files stayed unpacked, and the job returned 0.

**Cause.** Slurm signals every process of a step, and beside `srun` they would be no part of one.

**Fix.** Under Slurm they start with those signals ignored.

**Test.** `under_slurm_it_has_neither_the_steps_signals_nor_its_variables`.
