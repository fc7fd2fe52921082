# B93: A deadlock is not named

**How it shows.** If all ranks wait for messages that nobody will send, snapshots go on committing, and nothing is said.

**The cause.** Nothing looks whether every rank is waiting while no message is in flight.

**The fix.** The keeper looks now and then whether its rank is still in the same blocking call, and has found nothing there. It says for how long with each cut.
If that is `--stall-timeout` or more for every rank that has not exited, the commit is followed by `job_stalled` and a line on standard error. The job is left running.

**The test.** `a_deadlock_is_named_and_a_wait_for_a_rank_that_is_at_work_is_not` in `tests/tests/cluster/hangs.rs`.

**What it cost.** One store for each poll of a wait that has begun to drag, and one more number in a commit's figures.

**A loop of `MPI_Test`** counts as waiting too, if the program has done nothing else: it has spent less than a microsecond on each test, or has hardly run at all. One that tests between slices of work has spent
time on those. The test is `a_deadlock_in_a_loop_of_tests_is_named_and_tests_between_slices_of_work_are_not`.

**Several threads.** A rank waits if all the threads that have ever used MPI are in a blocking call. That costs three locked instructions for each such call, in programs with several of those threads only. The test is
`a_deadlock_of_several_threads_is_named_only_when_all_of_them_wait`.

**What was left** is closed by [proving-a-deadlock.md](../proving-a-deadlock.md), which replaced the above: the report came only with a commit, threads were judged by whether they had
ever used MPI, and a rank that polled for a file passed for stalled.

**Found by** the review of hangs, at 493d1ef.
