# B3445: After an upgrade, the kept runtime lies among the job's scratch files (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** A final `cp -r $TMPDIR/* results` copied it.

**Cause.** The runnable copy is made in `$TMPDIR` first, under a name that listings show.

**Fix.** The copy in `$TMPDIR` is named like an undo journal, so the ranks neither list nor change it. That holds for those of d929322e too. A script outside the job sees a hidden name.

**Tried.** Making `$TMPDIR` the last place. That left 45 MB in `/var/tmp` for every build, where no batch system removes it.

**Test.** `fixed/b3445_upgrade_puts_the_runtime_among_the_jobs_scratch_files.py`.
