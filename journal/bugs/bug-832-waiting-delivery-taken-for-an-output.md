# B832: A delivery that was waiting at a snapshot passed for the job's output, and a later one was skipped after a power cut

**How it showed.** A script put the next item under one name whenever the model had read and removed the last. After a power cut the model read the items 1, 2 and 4, and ended with 0.
`cutline files --settled` also listed the unread item.

**Cause.** A snapshot listed as an output whatever file was under a name that the job had changed, also if it had only emptied that. A file that is found under an output's name after a power cut is not taken for a delivery.

**Fix.** A name from which a block has only taken a file away is listed with a mark in the place of a version. The run then stops with 65, as it does after a kill.
Leaving the name out was tried first, and made a resume refuse the consumed input as changed.

**Test.** `a_delivery_that_was_waiting_at_a_snapshot_is_no_output_and_does_not_hide_the_next`, in `crates/node/files/tests/power_cuts`.

**Cost.** None.

**Left open.** The name still counts as an output's if the job has ever left a file of its own there, or has made its directory between the same two snapshots. The case is
`b832_delivery_in_a_new_directory_is_skipped.py`. Stopping for outputs' names too would close it, and widen the needless stop of [B471](bug-471-restart-file-replaced-by-another-rank.md). That was not built.

**What was left open, since.** An output's name is no longer exempt. The [records of a name](../taken-output.md) prove whether the job may have filled it again, so that does not widen B471, but ends it. The test is `a_waiting_delivery_is_not_skipped_under_a_name_that_has_been_an_outputs`.

**Found by** an independent tester, with the extended check of the promises (seed 91120).
