# B1540: Two sides of a cut that could both run the job take it from each other for ever (fixed)

**Found by** the simulator's check of liveness, in seeds 3000000022 and 3000000543. It was not shown on real processes.

**How it showed.** Both sides reached the ledger, and had enough machines and every piece. Each restored the job in turn, every 5 s, and nothing committed.

**Cause.** Only a side that could not run the job backed off.

**Fix.** A node that reads that a coordinator out of its reach has placed the ranks waits until the ledger has gone 17 s without a write, or 18 minutes the second time without a commit.
It does not wait for a rival that is halted, or whose last snapshot has aborted. A coordinator that has deposed such a rival writes every 5 s, until that machine joins it.

**What failed.** At first the wait was 69 s, with no such writes, so a takeover from a side that had died took 71 s. Then the writes let one machine, which could commit nothing alone, keep the job (seed 3000002508).
They now stop while a side is too small for its copies, or has made no progress for 55 s.

**Cost.** If all of the running side dies, the other takes over after 17 s, not 4 s. With an interval between 17 and 69 s, the job changes sides once more than under the first fix.

**Tests.** Those seeds, `two_sides_of_a_cut_that_could_both_run_the_job_leave_it_to_one` and `the_waiting_side_of_a_cut_takes_over_soon_after_the_running_one_has_died`.
