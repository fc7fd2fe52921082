# B18: On a network file system a colleague's log lines vanished

## How it showed
Somebody appended to a log after the job's last line, while the job held it open. After a loss that line was gone, with no warning. So was,
on any disk, a line that was appended between two attempts at one rollback.

## The cause
A lost client takes the notes of its last lines with it, so all that followed the last noted line was taken for the job's. A repeated
rollback goes by the verdicts of its first attempt.

## The fix
In both cases the rollback first copies the bytes that no note explains. The agent moves the copy to `nodes/NODE/set-aside/` in `--dir`, and
names it in a warning. They do not stay in the log or beside it, since an ordinary loss leaves such bytes too.

## The test
`on_a_file_server_a_colleagues_line_after_the_jobs_last_is_kept_and_named` in `tests/tests/undo_journal.rs`, and
`a_line_that_another_writer_adds_between_two_attempts_at_a_rollback_is_not_destroyed` in `crates/undo/tests/interruptions.rs`.

## What it cost
On a file server an ordinary loss may bring such a warning and a small file for each open log.

## What is left open
The line is still taken out of the log. To leave it there, the rollback would have to know it from the job's own last lines, so each append would have to
wait for the server to take its note. That is a round trip for every line of every log, and has not been done. Only the last 16 MiB of each log are kept, and none if the journal's disk is full. The copy goes
with that node's `--dir`. It has not been run on real NFS.
