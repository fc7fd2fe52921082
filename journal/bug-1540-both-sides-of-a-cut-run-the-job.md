# B1540: Two sides of a cut that could both run the job take it from each other for ever (fixed)

**Found by** the simulator's check of liveness, in seeds 3000000022 and 3000000543. It was not shown on real processes.

**How it showed.** Both sides reached the ledger, and had enough machines and every piece. Each restored the job in turn, every 5 s, and nothing committed.

**Cause.** Only a side that could not run the job backed off.

**Fix.** A node that reads that a coordinator out of its reach has placed the ranks waits until the ledger has gone 69 s without a write, or 18 minutes the second time without a commit.
It does not wait for a rival that is halted, or whose last snapshot has aborted.

**Cost.** If all of the running side then dies, the other takes over that much later.

**Tests.** Those seeds, and `two_sides_of_a_cut_that_could_both_run_the_job_leave_it_to_one`.
