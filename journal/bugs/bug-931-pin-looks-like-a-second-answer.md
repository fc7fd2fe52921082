# B931: cutline's own pin made an untouched input look like a script's second answer

**How it showed.** The job pointed a link at each month's input, all with the same bytes, and two ranks read it. An archiver took one output of the lost work, and the redone work stopped with 65.

**Cause.** The fix of [B861](bug-861-answer-prepared-before-the-loss.md) brought it. The first reader's pin is a hard link, and moves the file's time of change. The second took that for a script's `mv`.

**Fix.** A file with several names counts as placed by the job if it is reached through a link that the job has made.

**Test.** `an_input_that_the_job_links_into_place_is_no_answer_for_having_been_pinned`, in `redone_inputs`.

**Cost.** An answer that is written ahead and has several names escapes the stop of B138, if the job reads it through a symbolic link under a name that it has itself made or removed.

**Found by** an independent tester who attacked the fix of B861.
