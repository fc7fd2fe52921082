# B861: A script's second answer went unnoticed if its file had been written before the loss

**How it showed.** A script answered each request with the same bytes, as in [B138](bug-138-answer-to-a-repeated-request.md), but wrote its next answer ahead and only renamed it into place. After a loss the model took
the answer to its repeated request for that to the next, and ended with 0 and a wrong result.

**Cause.** The fix of [B755](bug-755-own-removal-is-taken-for-a-scripts.md) takes no file from before the restore for such an answer. It went by the times of birth and of modification, and a `rename` moves neither.

**Fix.** The time of change has to be from before the restore too, unless the job accounts for it: it has moved or linked the file or a directory above it, or a rollback has put the file there.

**Test.** `so_does_one_that_was_written_before_the_loss`, in `redone_inputs`.

**Cost.** The needless stop of [B674](bug-674-same-delivery-twice-beside-an-archiver.md) comes again for deliveries that were written ahead.

**Limits.** A script that answers with `ln template answer` is never noticed, since all its answers have one time of modification. That is part of B138.

**Found by** an independent tester.
