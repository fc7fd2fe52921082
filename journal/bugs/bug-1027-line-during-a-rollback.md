# B1027: A colleague's line during one rollback stops the next (fixed)

**Found by** independent testing of shared logs.

**How it showed.** All ranks and a colleague append to one log. After a second loss before the next commit, the run stopped with 65, since that log was "edited in place". Only `--fresh` went on.

**Cause.** A rollback records the restored log for the new incarnation, and some milliseconds later writes its baseline. A line that came in between was in the baseline, but beyond the recorded size.
The next rollback reads only that much, and so missed it.

**Fix.** A log's baseline ends at its recorded size, as if the line had come a moment later. It costs nothing.
Reading further in the next rollback would also have excused a log that somebody had cut short and the job had filled again.

**Test.** `lines_that_another_writer_adds_during_a_rollback_do_not_stop_the_next`.
