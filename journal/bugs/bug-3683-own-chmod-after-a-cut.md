# B3683: The job's own `chmod` just after a cut passed for a script's (fixed, never released)

**Found by** independent testing of [files at rest](../files-at-rest.md).

**How it showed.** On a file server, redone work set the mode of its own output in each step. A later snapshot stopped the job with 65.

**Cause.** The guard looks at a file after the ranks have gone on, and took what it saw for the mode at the cut. The next epoch's first `chmod` had then found another mode, which passed for a script's.

**Fix.** If that look shows what one of the job's later calls has left, what the first call found is not judged. So a script's `chmod` is missed if the job then sets the mode that the file had before.

**Tried.** Keeping no mode while later notes are unread. That could have switched the comparison off for good.

**Test.** `a_look_that_has_seen_the_jobs_next_chmod_blames_nobody`.
