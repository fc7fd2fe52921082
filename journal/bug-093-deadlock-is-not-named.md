# B93: A deadlock is not named

**How it shows.** If all ranks wait for messages that nobody will send, snapshots go on committing, and nothing is said.

**The cause.** Nothing looks whether every rank is waiting while no message is in flight.

**The fix.** The keeper looks now and then whether its rank is still in the same blocking call, and has found nothing there. It says for how long with each cut.
If that is `--stall-timeout` or more for every rank that has not exited, the commit is followed by `job_stalled` and a line on standard error. The job is left running.

**The test.** `a_deadlock_is_named_and_a_wait_for_a_rank_that_is_at_work_is_not` in `tests/tests/hangs.rs`.

**What it cost.** One store for each poll of a wait that has begun to drag, and one more number in a commit's figures.

**Left open.** The report comes with a commit, so never under `--interval off`. A rank that waits in a loop of `MPI_Test` cannot be told from one that asks between slices of
work (`limits/b093_deadlock_in_a_loop_of_tests_is_not_named.py`), and where several threads call MPI, one may be at work while another waits. Neither counts as waiting.
