# B3526: A snapshot at which the job has its log open cannot be restored (fixed)

**Found by** the fix's own test, and by independent testing of the fixes to the job's own log.

**How it showed.** Every restore failed, since the view had been "replaced or removed".

**Cause.** The open view was saved as an input, and a restore makes it anew.

**Fix.** Views are left out of the open files that the agent checks.

**Test.** `scripts_that_follow_the_log_meet_each_line_once_and_only_when_the_surviving_work_has_printed_it`.
