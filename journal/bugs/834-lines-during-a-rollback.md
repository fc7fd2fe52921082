# B834: A colleague's lines that came during a rollback were neither in the log nor in a copy (open)

**How it showed.** The power was cut before the note of the job's last line was synced, and a colleague appended a line every millisecond while the job resumed. Some 200 were lost, and the job ended with 0.

**Cause.** Without its notes, the log counts as the job's own. The rollback copied its end ([B18](018-colleagues-lines.md)), and cut it back several syncs later without looking whether it had grown.
Nor did it look before it deleted a log that the job had begun, or one that it had rebuilt.

**Fix.** Just before it shortens or deletes a file that may be a log, the rollback reads what has been appended since it first looked. It keeps that as another copy, `NAME.HASH`, with the usual warning.

**Test.** `lines_that_another_writer_adds_at_every_step_of_a_rollback_are_in_the_log_or_in_a_copy`, in `crates/node/undo/tests/interruptions.rs`.

**Cost.** One more `stat` for each such file, and three syncs if it has grown.

**Left open.** A line that comes between that last look and the truncation is lost, with or without a power cut: `b834_line_in_the_instant_of_the_truncation.py`. No call shortens a file only if it has a given size.
A write lease would hold off a colleague who opens the log for each line, though not one who keeps it open. That was not built.

The late lines were also lost if the machine died before their copy was synced, which came after the truncation. Now it comes first, and is repeated until the log has stopped growing ([receipts](../receipts.md)).

**Found by** an independent tester, with the extended check of the promises (seed 91249).
