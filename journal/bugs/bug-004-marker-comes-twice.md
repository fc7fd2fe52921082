# B4: A marker comes twice, and a packer overwrites its archive of committed files (partly fixed)

**Found by** independent testing of the known bugs. It was listed as a limit.

**How it showed.** A snapshot has January's days, and the lost work has written `month.done`. A script packs the days and removes them. After the loss the marker came again, and the script packed
an empty directory over its archive. The run ended with 0, and the days were nowhere.

**Cause.** Only a file of lost work counted as taken. [The earlier page](bug-004-directory-archived-twice.md) argued that this script makes the same calls as an archiver of settled files.
But that archiver asks cutline first.

**Fix.** `cutline confirm` and `cutline files --settled` leave a note in the shared journal. Until one has, each snapshot lists the outputs that are no longer there.
A rollback stops if an output that was there at its cut has gone since, the job has no record of that name, and the lost work has changed any name or file. `--if-taken redo` accepts that.
The first snapshot that finds such a file gone warns of the stop.

**What failed on the way.**
- Taking every listed output for present would stop a job that is alone. The list is made while the job runs on, so it has files that are younger than the cut, which the rollback removes.
  Looking up only the new files as they were at the cut was not enough either: the job may make an older name again while the list is being made, and two losses then stopped it
  (B1392, found by independent testing of this fix). So every output is looked up as it was at the cut.
- A stop of its own, ahead of the rollback's, hid the lost work's files from the message.

**Cost.** A script that removes committed output without asking now stops a restore that follows before the next commit, also if it is safe to repeat. So does a person who clears up between a crash and the resume.
Until a script has asked, each snapshot looks up each output that is still there, in its directory and in the journal.

The test `a_file_that_is_taken_once_it_is_committed_brings_no_stop_and_no_warning` had just this script. It now asks first, and is called `a_file_that_is_taken_once_it_is_settled_…`.

**A slow script** may remove the files only after the rollback has looked. So the same look is now repeated while the job runs, until a commit has all the lost work's files again, and for four snapshots at most
(`b004_slow_packer_meets_the_marker_twice.py`). The price is that a person who clears committed output away just after a resume stops the run too, unless anybody has asked.

**Left open.**
- A script that removes the files in the moment between the cut and its snapshot's list, or more than four snapshots after the rollback.
- Files on a machine's own disk, and those of a block that has ended ([B2543](bug-2543-ended-block-vouches-for-removed-files.md)).
- One question vouches for all scripts of the job.

**Tests.** `committed_files_that_a_script_has_taken_without_asking_stop_the_restore`, and the four after it.
