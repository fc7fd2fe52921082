# B841: One rank's accumulates overtook each other

**How it showed.** On Open MPI 4 below `MPI_THREAD_MULTIPLE`, with no failure: of 1,000 tickets that a rank took with `MPI_Fetch_and_op` in one epoch, most were out of order, and the job ended with 0.

**Cause.** In the middle of a fragment, `osc/pt2pt` polls until the accumulate before is done. That starts on the next fragment, since four receives are posted.

**Fix.** `osc_pt2pt_receive_count=1`. The one receive is posted again only when its fragment has been handled. [B905](bug-905-scattered-accumulate-is-overtaken.md) was another way to the same.

**Test.** `accumulates_of_one_rank_take_effect_in_order` in `mpis.rs`, for each MPI and thread level.

**Cost.** A fragment that comes while another is handled is copied once more. That has not been measured.

**Found by** an independent tester.
