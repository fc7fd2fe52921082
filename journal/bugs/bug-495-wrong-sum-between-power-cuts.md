# B495: After two restores, calls on a deleted directory were denied

**How it showed.** Once, in `files_at_random through_power_cuts` with more faults than the test has, and seed 324583. Step 34 printed another checksum of its calls on
files than the plain run does. **Had that work been committed, the job would have ended with 0 and a wrong answer.**

**How it was found.** The checksum can be run backwards. Of all the changes to one result in that step, just one gives the wrong sum: rank 0's `fchmod` of a deleted
directory failed with `EACCES`. A copy of the test that compares each call with the plain run's as it is made then met the same in 4 of about 60 runs.

**The cause.** A restore makes a deleted directory again in the journal, under a name that is known to be the job's. If the program then entered it, the next restore
made it where it had been. That part of the journal had gone, so it got another name higher up, and was taken for one of cutline's own files, which the job may not change.

**The fix.** What has no link is never cutline's own, whatever it was called.

**The test.** `a_deleted_directory_that_is_entered_between_two_restores_can_still_be_changed` in `tests/tests/files/habits.rs`. Without the fix it fails.

**What it cost.** Nothing.

**Found by** `files_at_random`, run with other seeds or faults than the test suite's.
