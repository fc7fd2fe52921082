# B3445: After an upgrade, the kept runtime lies among the job's scratch files (open)

**Found by** independent testing of the operator's tools.

**How it showed.** A final `cp -r $TMPDIR/* results` copied it.

**Cause.** The runnable copy is made in `$TMPDIR` first, under a name that listings show.

**Fix.** None yet. Older builds look for that name.

**Test.** `open/b3445_upgrade_puts_the_runtime_among_the_jobs_scratch_files.py`.
