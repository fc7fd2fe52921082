# B116: A Fortran job was once refused, because its scratch file "cannot be journalled: Permission denied"

**How it showed.** `a_restart_from_the_beginning_finds_the_files_as_they_were_at_first` failed once under load, with exit code 2.

**The cause** is inferred, since that run was not kept. gfortran sets the umask to 0177 while it makes a scratch file. A directory that the rank makes in the journal
just then cannot be searched until its mode has been set. Another rank that looks there in between is denied, and took that for a lasting refusal. Since
[B21](bug-021-redone-work-reads-other-inputs.md), ranks look at each other's part of the journal more often.

**The fix.** A call is tried again until it has been denied for five seconds.

**The test.** `a_journal_that_cannot_be_searched_for_a_moment_does_not_end_the_job`, in `tests/tests/files/housekeeping.rs`.

**What it cost.** A change that really cannot be journalled is refused five seconds later.

**Found by** the test suite under load.
