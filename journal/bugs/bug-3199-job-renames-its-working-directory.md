# B3199: A job that renamed its own working directory lost its journal (fixed)

**Found by** independent testing of the job's files.

**How it showed.** It ended with 0, and left the journal and the old name behind, or stopped with "journal was deleted".

**Cause.** Every process finds the journal by its path, and nothing protected the directories above it.

**Fix.** Such a rename ends the job with 2 before it is made.

**Test.** `a_job_may_not_rename_a_directory_above_its_journal`.
