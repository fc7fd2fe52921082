# B3449: `--settle-after` that is added at a resume is ignored at first (fixed)

**Found by** independent testing of the operator's commands.

**How it showed.** The first `files --settled` listed files that were seconds old, and the history was given up.

**Cause.** The hold was set only when a snapshot was archived.

**Fix.** A command's first coordinator sets it too.

**Test.** `settle_after_counts_from_the_resume_that_adds_it`.
