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

To leave the line in the log, the rollback has to know that the job's notes are complete. So after an append a process may have the server take the log's bytes, and then a note
that says so. It withdraws that note, on the server, before it appends again. What follows such a note is somebody else's, and stays. That takes three requests for a line, so it is done for about
five lines at once, then for one in two seconds, and within 1% of the process's time. It is not done while a snapshot is being taken. A log that is open across a cut begins with such a note, which is not synced.

Most losses spare the machine that writes the log. Once its ranks have stopped, its agent syncs their notes and marks them as whole. In a log with one writer, what they do not explain then stays, also after a burst.
That adds a reading of the block's notes to each stop on a file server, and two requests for each process with an open log. The test is `after_a_burst_of_the_jobs_lines_it_stays_if_their_machine_lives_on`.

To stop at all lines without a note was not chosen. A job that is alone leaves such lines at an ordinary loss.

## The test
`on_a_file_server_a_colleagues_line_after_the_jobs_last_stays_in_the_log` and the next two, in `tests/tests/files/undo_journal.rs`, and
`a_line_that_another_writer_adds_between_two_attempts_at_a_rollback_is_not_destroyed` in `crates/node/undo/tests/interruptions.rs`.

## What it cost
On a file server an ordinary loss may bring such a warning and a small file for each open log.

## What is left open
- If the writer's own node is lost after a burst of its lines, or the job has several writers there, the colleague's is still taken out of the log and kept (`limits/b018_line_after_a_burst_is_taken_out_of_the_log.py`). To vouch for every line would cost three
  requests for each line of every rank's log. The burst's last line is not known for the last until time has passed, and a process has no thread of its own that could wait for that.
  No stop can take its place. A client that dies after it has sent a line, and before it has sent the receipt, leaves the same bytes. Nor does it prove anything that the redone work writes other ones, since logs hold timings.
  [Two histories](../seals.md#two-histories) shows that with a real job (`log`, and `other-disk` for the next point). A synced receipt would take a line from 0.1 ms to 3.1 ms.
- After a power cut of a local disk, the log's [seal](../seals.md) shows that somebody else has written, and the run stops (`fixed/b018_power_cut_hides_whose_lines_they_are.py`). Where their line begins is not known, so
  `--if-taken redo` takes it out and keeps a copy. That happens without a stop if the log is on another disk than the journal, or on another file system than ext4 and XFS, and the job has not appended since.

Since [receipts](../receipts.md), a named copy always has those lines, and outlives the node. None of this has been run on real NFS.

**Found by** the review of the rollback beside other programs, at 493d1ef.

**Since then,** the server is told of every line before it gets it, and a log is [sealed when it comes to rest](../files-at-rest.md). So the case of the first point holds, and is now in `fixed/`, and a seal lasts on
other disks too. What is left are appends that end no line, for two seconds, and bursts during a snapshot (`open/b018_line_comes_right_after_a_buffered_stream.py`).
