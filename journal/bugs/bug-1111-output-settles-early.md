# B1111, B1116: `--settle-after` lets output settle early (fixed)

**Found by** independent testing of what is called saved, and the check of the record against the promises.

**How it showed.** Under `--settle-after 1h`, `files --settled` listed a file that was seconds old: if it was written before the first commit (B1116), or after `prune` or a full archive (B1111).

**Cause.** Settling was held back by a kept snapshot. With none that was old enough, the oldest served, and whatever dropped that one moved the hold.

**Fix.** The hold is a point in the job's past, kept or not. It starts at the beginning, and moves only to a snapshot that is old enough. The coordinator remembers the age
of one snapshot for that, so output settles in the end even if the archive never keeps one for so long. Going back no longer clears the hold.

**Options.** That age could be in the record, at the price of a new format. A new coordinator starts counting again instead, which only delays settling, and only while the archive keeps nothing old.

**Cost.** With this option, the undo records from the job's start are kept for that time, and `prune` does not free the younger ones.

**Tests.** `nothing_settles_before_its_time_and_all_does_after_it_however_often_the_archive_is_pruned` in the simulator, and `settling_is_held_back_for_the_time_given_and_at_most_twice_that`,
which had accepted the first commit as the hold, and now demands the beginning.
