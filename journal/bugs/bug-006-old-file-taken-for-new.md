# B6: After an aborted snapshot an old file passed for a new one

## How it showed
A snapshot was aborted between two ranks' cuts. One rank then renamed or linked an old file to a name that the other had used, and the other
changed it. After a loss the changed bytes stayed, with exit code 0, or the rollback stopped with "file has no record" and the commit was
lost.

## The cause
A file without a record, under a name that has one, was taken for new, since the job records whatever it moves or links. That holds within
one epoch. After an abort the two ranks record in different ones.

## The fix
Such a file is new only if no epoch that still counts has a record of it, whether earlier or later.

## The test
`an_old_file_does_not_pass_for_new_under_a_name_that_a_rank_in_another_epoch_has_used`, and `so_it_is_if_a_rank_has_missed_a_snapshot` with
random changes, in `crates/node/files/tests/rollback.rs`.

## What it cost
The first process to change another's new file lists the journal. On a file server that is a few more requests; they were not measured.

## The same stop by another route
A script renamed the job's new `todo` to `done`, and the job deleted that. The name's record then led to a file that was recorded as new, and
the rollback stopped with "file has no record". Such a name now counts as having been empty, if the notes show that the job has created the file
since the snapshot. If a power cut has taken that note, the rollback still stops. The test is
`a_new_file_that_a_script_hands_back_under_another_name_and_the_model_deletes_is_rolled_back` in `redone_inputs`.

**Found by** the review of the rollback, at 493d1ef.
