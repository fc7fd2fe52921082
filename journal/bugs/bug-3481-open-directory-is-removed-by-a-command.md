# B3481: A commit could not be restored once a command had removed a directory that was open at the cut (fixed)

The test of B3207 found this in two runs of three under load, when its cut fell into a listing. The restore stopped with 65, and so did every later one.

**Cause.** A restored process opens its directories again by name.

**Fix.** Once a script has asked for a commit, a directory that has gone comes back as a deleted one, as the process would hold it under `mpirun`. So does a current directory.

**Test.** `a_command_may_remove_a_directory_that_the_job_had_open_at_the_cut_or_was_in`.
