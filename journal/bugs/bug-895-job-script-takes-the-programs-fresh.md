# B895: After `--ntasks`, the job script takes the program's `--fresh` for its own

**How it showed.** `job.sbatch --ntasks 2 ./model --fresh` ran the model without that argument, and returned 0.

**Cause.** The script finds the end of cutline's options by the number of ranks, and did not know this spelling. For the same reason it took all such chains for chains of the same programs.

**Fix.** It knows `--ntasks N` and `--ntasks=N`. With only `--ntasks-per-node`, the options end at the first word that none of them takes.

**Test.** `the_job_script_leaves_the_programs_own_fresh_to_it_however_the_ranks_are_given`, in `tests/tests/launch/slurm.rs`.

**Cost.** A chain that an older script has begun with `--ntasks` is not found by a new submission. Give it `CHAIN_DIR`.

**Found by** an independent tester.
