# B1514: After `sbatch --export=LIST`, the ranks of `job.sbatch` had no `$SEGMENT` (fixed)

**Found by** following a lead from independent testing of launching, under a real Slurm.

**How it showed.** A program that reads `$SEGMENT` found it empty, and the chain ended with 0.

**Cause.** `srun` inherits `sbatch`'s `--export`, and so dropped what the script had exported since. The command's own step already said `--export=ALL`.

**Fix.** The script's `srun` says so too.

**Cost.** A chain that was suspended under the old script with such a list sees new variables, and may ask for `--resume` once.

**Test.** `the_ranks_get_the_segments_number_also_if_sbatch_exports_only_some_variables`, in `tests/tests/launch/slurm_state.rs`.

**Two other leads were run.** `#SBATCH --distribution=cyclic` is passed over, where `srun` obeys it. It is not refused, since the line may have been `mpirun`'s.
A script that gives one program two inputs in turn, and is suspended in the second, stops with 2 at its first line when it is submitted again. Nothing is lost; each line needs `--once` and an archive of its own.
