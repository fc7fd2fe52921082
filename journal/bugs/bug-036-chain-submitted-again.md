# B36: The time limit in a hook ended a chain, and submitting it again repeated segments

**How it showed.** The job ended as TIMEOUT during `AFTER`. The same `sbatch` then gave `year 1, year 1, year 2`, and exit code 0.

**Cause.** The time was looked at only before a segment, and the notes were found by the job's number alone.

**Fix.** A watcher requeues the job in its last ten seconds; for one hook at most three times. A chain's directory records hashes of what was submitted, and
which job owns it. A new job takes over an unfinished chain with the same arguments and variables, by making a link that only one job can make, once Slurm
no longer lists the owner. Where only the programs are the same, it may be a mended submission or another member of an ensemble. Either guess could repeat
or skip a segment, so it stops with 2 and names `CHAIN_DIR`. It also refuses to repeat a finished chain.

**Tests.** `a_chain_that_is_submitted_again_neither_repeats_nor_skips_a_segment`, `a_submission_that_differs_goes_on_with_an_unfinished_chain_only_when_told_to`
and `the_time_limit_in_the_middle_of_a_hook_requeues_the_chain`, in `slurm.rs`.

**Cost.** To run a finished chain again, its directory must be removed.

**What is meant to be a new chain.** A submission with other programs or other arguments to them, and one with other variables after the chain has finished. Each is another
experiment, and runs as it would without cutline.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.
