# B66: A journal that was exchanged while the job ran leaked private files

**How it showed.** A colleague renamed `.cutline-JOB` and put a tree of their own there. At `close`, a rank copied a
file with mode 0600 into a draft that they had made.

**Cause.** The journal's owner was checked when an incarnation began, and not when it was written to.

**Fix.** Every record, pin, directory and file of a journal is made through a descriptor of its directory, which is
checked first (`Anchor::private`): it is the user's, nobody else can write to it, and no link of another user's leads to
it. Copies, which have no MAC, are read in the same way, and spent epochs are removed so.

**Test.** `a_rank_puts_nothing_into_a_journal_that_has_been_exchanged` in `crates/node/files/tests/other_users`.

**Cost.** Five more system calls for each record. Its cost on a real file server has not been measured.

**A journal that is hidden for a moment.** What a rollback does not find did not happen, so a colleague who renamed the journal at the
right step had it undo too little, and the job went on. A rollback now reads the journal through one descriptor (`Journal::hold`). If the journal was
away from the start, the rollback is of an empty one. So no block is begun or loaded unless the journal that holds its files also has the mark
of this incarnation's rollback; both are read through one descriptor. The tests are
`a_journal_that_is_out_of_the_way_for_any_step_of_a_rollback_is_undone_all_the_same` and
`no_rank_goes_on_if_the_journal_was_out_of_the_way_for_the_whole_rollback`. Such a colleague can still stop the job, as they can a plain one.

**Found by** the review of security, at 493d1ef.
