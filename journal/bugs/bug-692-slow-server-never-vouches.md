# B692: On a slow file server, not even the first line after a snapshot was vouched for

**How it showed.** With each `fdatasync` delayed by 200 ms, a colleague's line after the job's only one was taken out of the log and kept, as before the fix for
[B18](bug-018-colleagues-lines.md). That fix's own test would have failed in this way on a busy disk.

**The cause.** The withdrawal of the note from the cut was charged to the process's allowance before the same append asked whether any was left. A wait of 100 ms used it all.

**The fix.** An append goes by the allowance with which it began.

**The test.** `so_it_does_if_the_server_is_slow_to_take_the_jobs_first_line_after_the_snapshot` in `tests/tests/files/undo_journal.rs`.

**Cost.** On a slow server, one more line than the allowance of 1% would pay for can wait for up to three requests.

**Found by:** not recorded.
