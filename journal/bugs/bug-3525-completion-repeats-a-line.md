# B3525: Completing a batch job's file repeats a line (fixed)

**Found by** independent testing of the fixes to the job's own log.

**How it showed.** A line that followed another rank's last text, which had no newline, was added a second time.

**Cause.** The file has the two as one line.

**Fix.** What follows a rank's open last line counts by itself too. Behind `| tee`, earlier lines can still come last, which the guide now says.

**Test.** `each_line_is_added_as_often_as_it_is_missing`.
