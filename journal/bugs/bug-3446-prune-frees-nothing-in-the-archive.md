# B3446: `prune` frees nothing in the archive (fixed)

**Found by** independent testing of the operator's commands.

**How it showed.** The older snapshots were no longer offered, and kept their room.

**Cause.** Pieces were removed only while a newer one was written.

**Fix.** A prune has the couriers check the archive, and a check removes what neither the record nor the note offers.

**Test.** `tests/known-issues/fixed/b3446_prune_frees_nothing_in_the_archive.py`.
