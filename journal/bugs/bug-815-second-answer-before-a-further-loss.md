# B815: A script's second answer went unnoticed if a further loss came before it was read

**How it showed.** After a loss the model repeated its request, and the script answered again, as in [B138](bug-138-answer-to-a-repeated-request.md). The job was lost once more before
it had read that answer. It then took it for the answer to its next request, and ended with 0 and a wrong result. Without the second loss it stopped with 65.

**The cause.** The fix of [B755](bug-755-own-removal-is-taken-for-a-scripts.md) takes no file from before the restore for such an answer, and went by the latest restore.

**The fix.** Each watched name has the time of the first restore after which the request may have been repeated, and snapshots keep that. For work that was lost more than one restore ago, it is the time
at which the rollback set its logs aside. A file that was written between that and the latest restore counts, unless the job has itself left a file under that name.

**The test** is `so_does_one_that_has_come_before_a_further_loss`, in `redone_inputs`, with and without a commit between the losses.

**The cost.** One more `stat` for each lost epoch that a restored rank reads. The needless stop of [B674](bug-674-same-delivery-twice-beside-an-archiver.md) now also comes for deliveries that were written between two losses.

**Found by** a review.
