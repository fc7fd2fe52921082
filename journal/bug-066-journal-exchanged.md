# B66: A journal that was exchanged while the job ran leaked private files

**How it showed.** A colleague renamed `.cutline-JOB` and put a tree of their own there. At `close`, a rank copied a
file with mode 0600 into a draft that they had made.

**Cause.** The journal's owner was checked when an incarnation began, and not when it was written to.

**Fix.** Every record, pin, directory and file of a journal is made through a descriptor of its directory, which is
checked first (`Anchor::private`): it is the user's, nobody else can write to it, and no link of another user's leads to
it. Copies, which have no MAC, are read in the same way, and spent epochs are removed so.

**Test.** `a_rank_puts_nothing_into_a_journal_that_has_been_exchanged` in `crates/files/tests/other_users`.

**Cost.** Five more system calls for each record. Its cost on a real file server has not been measured.

**Left open.** A colleague who hides the journal for a moment, while a rollback lists it, can make that undo too little.
They could change the files in that directory anyway.
