# B1650: Redone work sees a script's extended attribute early

**Who found it.** The generated cases of independent testing of the design of the file code.

**How it showed.** A script sets `user.x` on an input once it has seen step 2. After a loss, step 1 saw it, and the job returned 0.

**Cause.** `getxattr` and `listxattr` had no note.

**Fix.** Each call that lists attributes or reads a `user.` one is numbered, and noted with a hash of them all. Redone work stops if that differs and the job has not changed the file.
Giving the old answer would need a copy of each value, for a rare habit.

**Cost, counted and not timed.** About five more calls for each of those, as `cp -p` makes. The notes are synced in the background, so a power cut can take the last.

**Test.** `a_scripts_change_that_cannot_be_hidden_does_not_pass_for_the_jobs`.
