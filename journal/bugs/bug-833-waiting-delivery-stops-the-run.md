# B833: A delivery that is waiting under a reused name at a loss stops the run (fixed for removals)

**How it showed.** A script puts the next item under one name as soon as the model has read and removed the last. The model had consumed one since the cut, the next was waiting, and a rank was killed.
The run stopped with 65, and so did every resume. A suspension can do it too, since the ranks run on after its cut. The message advises putting a version back that is back already.

**Cause.** The rollback sets the waiting file aside to put the consumed one back, and nothing hands it out again. The stop is there so that it is not skipped.

If the model had read the first item before the cut, or took it by `rename`, there was no stop, and the next was skipped with a warning.

**Fix.** The rollback notes which file was waiting. The redone removal renames that over the old one, so a script never finds the name empty. Further items that the lost work had consumed are read from their copies, and their removals are left out.
Looks and listings miss the waiting file as often as they had found nothing.

| Option | Why not |
|---|---|
| Deliver it at the next open | A script that is watching fills the empty name first. |
| Leave it in place in the rollback | The first item may be open at the cut, or too large to have a copy. |

**Cost, counted and not timed.** After a restore, each process reads the findings of the losses at its first removal. Each redone removal of another program's file takes about five more calls. A redone `rename` of such a name now stops the run.

**Left open.** The run still stops if the model takes its items by `rename`, after a power cut, if a later item was too large for a copy, or if a script delivers in the instant of the rollback or between two redone removals with none waiting.
By default, the next new delivery can then stop it as a [second answer](bug-138-answer-to-a-repeated-request.md). The case is `open/b833_delivery_waits_behind_a_renamed_one.py`.

**Tests.** `a_delivery_that_was_waiting_at_the_loss_comes_after_those_that_had_been_taken`, and `fixed/b833_waiting_delivery_stops_the_run.py`.

**Found by** an independent tester, with the extended check of the promises (seeds 91115, 91118, 91121, 91208, 91211 and 91224).

**The missed edit.** A script can take the item that the rollback has put back for its last delivery, and edit it. The check for that now follows a file that the rollback has built anew. Where the lost work had changed the item,
the redone change must find the same time and leave the same size. The seals did not show that edit. One of the same size, between the redone change and the removal, is still missed. The test is `an_edit_of_an_item_that_has_taken_the_place_of_a_waiting_delivery_is_not_lost`. The stops above remain.
A redone `rename` could go on as a link and a removal, but not over an existing target, and later items would need their own. That was not built.

**An edit of the same size** between the redone change and the removal now stops the run too. The item must have the bytes that the lost work removed, or else the time that the job has itself left it with. An item of over 256 KiB has no such hash.
The test is `nor_is_an_edit_lost_that_keeps_the_size_of_an_item_between_its_change_and_its_removal`.

**Such an item** now stops the run unless it has the time that the job left it with, by the notes or by a commit's lists (`nor_is_one_of_an_item_that_is_too_large_for_a_hash`). One that the job still has open at its removal has no such time. If the next delivery was waiting, the run then stops whether or not it was edited, and asks for the deliveries again
(`a_large_item_that_is_removed_while_open_stops_the_run_until_it_is_delivered_again`).
