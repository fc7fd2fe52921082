# B76: A lost or hung node ended a chain, and a program's own 75 was requeued for ever

**How it showed.** After a node's loss the next `srun` refused to start, and the job failed. With a hung node `srun` never returned. A program that
ended with 75 was requeued every few seconds.

**Cause.** The script asked for the original number of nodes, waited for every task, and read 75 from `status --exit-code` as "unfinished".

**Fix.** It requeues if the allocation has shrunk, if a step fails before its run has started (at most three times), and 45 seconds after the first tasks
have seen the run end. It takes the run's own code from `status --json`, also when one machine has returned 2.

**Tests.** `a_chain_goes_on_after_slurm_has_taken_a_node_away`, `a_node_that_hangs_does_not_hold_up_the_chain` and
`a_programs_own_75_is_not_taken_for_a_suspension`, in `slurm.rs`.

**Cost.** A wait in the queue, which also brings new spares.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.
