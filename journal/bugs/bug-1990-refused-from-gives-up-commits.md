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

**Left.** The rehearsal errs towards going back. It passes over inputs on machines' own disks, since the reader need not be the block's host, and over a file that both the job and the user have changed since the cut.
For those the restore still objects afterwards. The older commit is then intact, and `--resume` goes on from it.

**Tests.** `tests/known-issues/fixed/b1990_refused_from_gives_up_the_commits.py`, `so_it_is_at_an_input_that_the_user_has_changed_since_and_not_at_those_that_the_job_has`,
and the simulator's `a_step_back_that_would_undo_a_signal_stops_before_it_gives_up_the_newest_commit`.
