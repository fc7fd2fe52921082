# B3445: After an upgrade, the kept runtime lies among the job's scratch files (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** A final `cp -r $TMPDIR/* results` copied it.

**Cause.** The runnable copy is made in `$TMPDIR` first, under a name that listings show.

**Fix.** `$TMPDIR` is now the last place, after `/var/tmp`, `/dev/shm` and `~/.cache`. The name stays, since older builds look for it in all four. A hidden name was rejected: an older build's ranks would
still list it, and so would the batch script.

**Test.** `fixed/b3445_upgrade_puts_the_runtime_among_the_jobs_scratch_files.py`.
