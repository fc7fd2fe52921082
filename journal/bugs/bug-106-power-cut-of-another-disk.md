# B106: A power cut of the files' disk alone put zeros in a log, and took an older line out

## How it showed
The journal lay on another disk than a log of equal lines. After a power cut of the log's disk, the job ended with 0 and a log that had
zeros in place of its first line. This was found in the work that was set aside, and the fix is adapted from there.

## The cause
Only the journal's disk was asked whether it had lost its power. The log came back with its new size and without its last line, so the
rollback concluded that another job had moved that line. It found an older one like it, took that out, and kept the zeros as somebody
else's.

## The fix
Each incarnation notes the boot and the newest mount, and a rollback checks each file's own disk against that. After a power cut a line
whose place holds zeros counts as found there, and a line is looked for elsewhere only if the log has room for somebody else's. Other
people's lines are kept, since the notes are whole.

## The test
`a_log_of_equal_lines_outlives_a_power_cut_of_a_disk_that_is_not_the_journals` in `tests/tests/files/undo_journal.rs`, and
`a_line_that_the_logs_disk_has_lost_is_not_taken_for_an_older_one_like_it` in `crates/node/files/tests/power_cuts`.

## What it cost
One more link in the journal for each incarnation, and a few system calls for each file in a rollback.

**Found by** a developer, in the work that was set aside.
