# B1669: After a power cut, a script's change to a file of the job's is seen too early or undone (partly fixed)

**Found by** the generated cases of `tests/generated/product.py`.

**How it shows.** The lost work has written or renamed a file, or changed its mode, and a script changes that file around a power cut. The job ends with 0.
Of 89 cases with a script and a power cut, 37 were wrong, in one run each. Some of them have [B1668](bug-1668-commit-in-redone-work-ends-the-watch.md) too.

**Causes.** There were three.

1. The files to watch came from the notes of writes, which a power cut takes. Nor was a use of the job's own file synced, so the lost work could leave no trace at all.
2. A mapping from before the cut had no note.
3. Near a power cut, the rollback took every change of a recorded file for the job's.

**Fix.**

1. A rank syncs its first use of each such file after a cut, which makes the records durable too. After a power cut those files are watched as in [B1668](bug-1668-commit-in-redone-work-ends-the-watch.md),
   with their names. The number of lost uses is not known, so only `confirm`, `--settled` or `--if-taken redo` ends that.
2. Each snapshot notes the shared mappings of files that the job has lately changed.
3. The job records which kinds of change it makes to an older file (`undo/src/ordered.rs`). ext4 and XFS write those records before the changes, so a size or attributes that none explains stop the rollback.

**Not taken.** A sync for each receipt would close the rest, and take a small write from 19 µs to 638 µs.

**Cost.** Up to 24 more syncs for each rank and snapshot, and then one every 5 s. One or two more links for each older file and snapshot, and three more calls for each change of its attributes. None of that was timed.
After a power cut, a script's change of a file that the lost work had both changed and used stops the run whenever the job next meets it.

**Since then,** [seals](../seals.md) have replaced the records of kinds (`ordered.rs`). They outlast the power cut, so an edit in place and any change of a size stop the rollback.
Every file of the lost work is guarded, used or not. For sixteen snapshots it also stops the run if the job writes over a script's change. No generated case is wrong any more.

**Left open.** An edit during one of the job's own calls on the file, or one that puts the time back, just before the power cut. Any edit of a file in whose write the power cut has fallen. A change of nothing but the owner's bits, unless it takes away the leave to write.
Files on another disk than the journal's,
and on other file systems than ext4 and XFS, where no order between a seal and its file is known. A job that is alone leaves the same state there, and also that of a time that was put back: see [two histories](../seals.md#two-histories).

**`chmod a-w`.** A restore adds the owner's bits for a moment, and a seal that was set just then would stop a job that is alone. So the write bit enters a seal only during a call of the job's, when no restore is under way.
Its loss then breaks the seal. The case is `fixed/b1669_read_only_mode_is_undone_after_a_power_cut.py`.

**Tests.** `nor_does_a_power_cut_that_takes_the_notes_of_the_writes`, `a_kind_of_change_that_the_job_has_not_made_is_not_undone_after_a_power_cut`, and the generated cases with `power`.

**Other disks.** A seal there is now [synced when its file is closed or comes to rest](../files-at-rest.md), and withdrawn before the next call. The cases are `fixed/b1669_edit_before_a_power_cut_is_undone_on_another_disk.py`
and `fixed/b1669_seal_lasts_on_another_disk.py`. An edit is still missed before that rest (`open/b1669_edit_comes_before_the_file_is_at_rest.py`), or if a snapshot has begun since and has not been committed.
