# B1571: Once a script has asked, a `$TMPDIR` that is cleaned around its journal is not refilled (a stop with a cure)

**Found by** independent testing of the fix of [B1501](bug-1500-edge-of-a-travelling-tmpdir.md).

**How it shows.** A script has asked `confirm` or `files --settled`. Between two commands, `rm -rf $TMPDIR/*` leaves the hidden journal. A closed scratch file stays away, and the job ends wrongly with 0.

**Cause.** One mark for the whole job says that a script has asked, so every finished file that is gone passes for taken.

**Fix.** A taken file and a wiped one differ only once the job uses the name again. So a new command notes the job's temporary files that it does not find as the snapshot has them
(`agent/disturbed.rs`), the ranks list the paths that they use, and a use of such a name stops the run with 65 before the next commit or the end. Writing the file anew ends the doubt.
The doubts are in each later piece, in the place of those about an earlier run's files, so no format has changed.

**Not taken.** Putting the file back at that use would have a script take a confirmed file twice, if the model appends to it again.

**Cost.** A sound job stops too if its script takes a file from `$TMPDIR` after the last snapshot of one command, and the model then looks for that name or lists its directory. `--resume` goes on.
The blocks of a new command wait for each other's look through the directory, which takes one more sync each.

**Tests.** `a_file_that_has_gone_between_two_commands_stops_the_run_once_it_is_needed` and `b1571_question_makes_a_scratch_file_stay_away.py`.

**The cure** is an empty `$TMPDIR`, into which the snapshot's files come back, or `--resume` if the file was meant to go. `b1571_wiped_temporary_file_stops_the_run.py` follows the first.
