# B1990: A `--from` that is refused has given up the newer commits (partly fixed)

**Found by** independent testing of the coordinator.

**How it showed.** `--from 1` was refused, for a later signal or for a changed input. Without that option the job then resumed from snapshot 1, and not from the newest.

**Cause.** The retreat was recorded once the rehearsal had passed. Both objections came later, in the restore.

**Fix.** Both are now part of the one rehearsal that `--from N`, `--from archive` and `--step-back` share, and so is the search for taken files ([B1104](bug-1104-going-back-to-a-deleted-input.md)).
The first fix had looked for a signal under `--from N` alone.

For a new command without `--resume`, the reader of each piece compares its inputs, variables, programs and standard input (`input_check/rehearsal.rs`).
The rollback has not been made yet, so a file is passed over if the journal has a record of it, or of a name on the way to it, since the older cut.

**Tried.** Asking the journal by the identity that the input record has, and asking a view of the cut. That refused a job for inputs that it had itself removed or renamed:
the two kinds of identity are different hashes, and a view sees only one incarnation.

**Own disks** were passed over, since a piece's reader need not be its block's host. The coordinator now has each piece brought to its host first, which the restore would do anyway, and the host compares.

**A file that the job has moved** and the user has edited is found by its pin, or where the job's former directory or link leads (`Whereabouts`), and compared there. The rollback's own rehearsal already refused a renamed file in a shared directory, which we had not expected.

**Keeping the newer commits until the restore has finished** was considered and not built. The rollback cuts the shared files back, and no record says how to undo that, so those commits would be kept but not restorable.

**An own disk's rollback** is now tried like the shared one, and any refusal that needs the user keeps the newer commits. That also refuses some cases in which a spare could have taken the block.
The test is `so_it_is_at_a_false_copy_of_an_open_input_and_at_an_own_disk_that_cannot_be_rolled_back`.

**A host that cannot get its piece** was first passed over, since one failed copy would otherwise end a `--step-back`. That left its inputs uncompared. It now reads the archive's copy if there is one, and is
otherwise waited for, or replaced by another spare, as in a restore. A refusal after 90 s was tried first, and the simulator's oracle rightly called that needless. Its `the_newest_commit_stays_until_some_spare_has_got_its_piece_of_the_older` and `a_host_that_cannot_get_its_piece_leaves_a_commit_that_is_restored_once_it_can` have full disks.

**Tests.** `fixed/b1990_going_back_stops_at_an_edited_output.py`, `tests/known-issues/fixed/b1990_refused_from_gives_up_the_commits.py`, `so_it_is_at_an_input_that_the_user_has_changed_since_and_not_at_those_that_the_job_has`,
`so_it_is_at_an_input_that_the_job_has_moved_and_the_user_has_edited`, and the simulator's `each_host_reads_its_own_piece_before_the_newest_commit_is_given_up` and `a_step_back_that_would_undo_a_signal_stops_before_it_gives_up_the_newest_commit`.
