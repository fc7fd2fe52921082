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

**A slow script** may remove the files only after the rollback has looked. So the same look is repeated while the job runs, until a commit has all the lost work's files again
(`b004_slow_packer_meets_the_marker_twice.py`). That used to end after four snapshots, since some files never come again. Now it only slows down then, to a hundredth of the time.
The price is that a person who clears committed output away after a resume stops the run too, unless anybody has asked.

**At a cut.** A list is made after its cut, and could not tell whether a file had gone before that or for a marker of the next epoch. So each block now looks at its outputs before any rank may cut (`agent/unasked.rs`).
One that had not gone by then, and that another program has taken since, counts as present at that cut. That costs one more `stat` for each output and snapshot until a script has asked, and a survey if a new file has gone in between, as a temporary one may.
Counting every missing file as present for one more snapshot needs no look, but would stop a restore after a commit that the user had waited for.

**A name that is used again** may be empty at the look, and hold another file at the cut. Two attempts failed on this history: the job makes `day` and removes it, the block looks, the job makes it again and cuts, and a script takes it.
- The look ignored names that the job had emptied itself, and the survey ran for those too. No restore stopped. A name that was filled in the same epoch never counts as emptied.
- The look kept how often the block's notes had filled each name, and a higher count at the cut sent the name to the survey. No restore stopped either. Whether the count or the survey misses it was not traced.

**Blocks that have ended** leave their files to the first that still runs, whose list counts on them from its next snapshot. **Own disks** have the same lists and checks ([own disks](../own-disks.md)).
The tests are in `files/tests/taken/unasked.rs` and `own_disks.rs`.

**Left open.**
- A packer that takes, just after the cut, only files whose names were empty at that look although the job had used them in that epoch.
- A removal from a disk that has then died. Its only trace was on that disk.
- One question vouches for all scripts of the job.

**Tests.** `committed_files_that_a_script_has_taken_without_asking_stop_the_restore`, and the four after it.

## One question switched the check off (fixed)

**Found by** a review of the known bugs. After one `cutline files --settled`, no removal of a committed file was checked for the rest of the run. A packer that did not ask overwrote its archive with an empty one.

The note now holds the number of the newest commit of which a script has heard, and replaces the two that there were. Only the files that this commit had, in the versions that it had, may be taken (`told` in `outputs.rs`).
A list that is folded keeps those files in an entry of their own. A script that asks all the time still excuses one beside it that does not, since no removal says who has made it.

It costs one sync for each commit that a script hears of, and a snapshot again looks at the outputs that no script has been told of. The test is `a_question_excuses_only_the_files_that_its_commit_had_and_that_have_stayed_so`.

**The case** for one of the kinds that are left is `open/b004_one_scripts_question_vouches_for_another.py`. It is expected to fail.
