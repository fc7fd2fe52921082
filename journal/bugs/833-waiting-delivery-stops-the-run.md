# B833: A delivery that is waiting under a reused name at a loss stops the run (open)

**How it showed.** A script puts the next item under one name as soon as the model has read and removed the last. The model had consumed one since the cut, the next was waiting, and a rank was killed.
The run stopped with 65, and so did every resume. A suspension can do it too, since the ranks run on after its cut. The message advises putting a version back that is back already.

**Cause.** The rollback sets the waiting file aside to put the consumed one back, and nothing hands it out again. The stop is there so that it is not skipped.

**Left open.** The displaced file would have to be kept in the journal, and delivered after the lost work's last. That was not built. The case is `b833_waiting_delivery_stops_the_run.py`.

**Found by** an independent tester, with the extended check of the promises (seeds 91115, 91118, 91121, 91208, 91211 and 91224).
