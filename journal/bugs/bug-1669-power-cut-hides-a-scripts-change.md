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

**Not taken.** A sync for each receipt would close the rest, and make every write wait for the disk.

**Cost.** Up to 24 more syncs for each rank and snapshot, and then one every 5 s. One or two more links for each older file and snapshot, and three more calls for each change of its attributes. None of that was timed.
After a power cut, a script's change of a file that the lost work had both changed and used stops the run whenever the job next meets it.

**Left open.** What the job could have done itself, just before the power cut: an edit in place, any change of the size of a file that it has made, and an append to one that it has lengthened. The removal of a new file that it has only listed. An edit of a mapped input after redone work has renamed it or changed its mode.
Files beyond the allowance of syncs, and those on another disk than the journal. `tests/generated/product.txt` has the cases.

**Tests.** `nor_does_a_power_cut_that_takes_the_notes_of_the_writes`, `a_kind_of_change_that_the_job_has_not_made_is_not_undone_after_a_power_cut`, and the generated cases with `power`.
