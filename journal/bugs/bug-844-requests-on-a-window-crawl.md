# B844: A rank slept for each one-sided request that had finished

**How it showed.** Under `osc/rdma`, on a core that the rank shared with something busy, `MPI_Waitall` took 18 s for 400 `MPI_Rput` that were all done.

**Cause.** Open MPI takes one finished request for each round of polls. That did not count as news, so the poll for messages in between put the rank to sleep.

**Fix.** It counts as news.

**Test.** `a_rank_does_not_sleep_between_one_sided_requests_that_have_finished` in `mpis.rs` counts the sleeps.

**Cost.** None.

**Found by** an independent tester.
