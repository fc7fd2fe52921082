# B3521: A follower of the log starves while a snapshot waits for it (fixed)

**Found by** independent testing of the fixes to the job's own log.

**How it showed.** `tail -f run.log` got no more lines once a snapshot was due.

**Cause.** Views stood still from the beginning of a snapshot, which was waiting for `tail` to end.

**Fix.** They stand still only once their block is prepared. A snapshot that waits for another block still holds them.

**Test.** `fixed/b3521_tail_f_starves_while_a_snapshot_waits_for_it.py`.
