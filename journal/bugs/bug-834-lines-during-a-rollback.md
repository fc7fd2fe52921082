# B834: A colleague's lines that came during a rollback were neither in the log nor in a copy (partly fixed)

**How it showed.** The power was cut before the note of the job's last line was synced, and a colleague appended a line every millisecond while the job resumed. Some 200 were lost, and the job ended with 0.

**Cause.** Without its notes, the log counts as the job's own. The rollback copied its end ([B18](bug-018-colleagues-lines.md)), and cut it back several syncs later without looking whether it had grown.
Nor did it look before it deleted a log that the job had begun, or one that it had rebuilt.

**Fix.** Just before it shortens or deletes a file that may be a log, the rollback reads what has been appended since it first looked. It keeps that as another copy, `NAME.HASH`, with the usual warning.

**Test.** `lines_that_another_writer_adds_at_every_step_of_a_rollback_are_in_the_log_or_in_a_copy`, in `crates/node/undo/tests/interruptions.rs`.

**Cost.** One more `stat` for each such file, and three syncs if it has grown.

**The last instant.** No call shortens a file only if it has a given size, so a line between the last look and the truncation was still lost. On a local disk the rollback now holds a write lease
across the two (`rollback/tails/alone.rs`), and a colleague's `open` waits. It tries for that lease for up to 0.2 s in all. An `open` with `O_NONBLOCK` in that instant fails with `EAGAIN`,
and if the node freezes just then, the log cannot be opened for 45 s. The tests are the forms `opens` and `shared` of `b834_line_in_the_instant_of_the_truncation.py`.

**Left open.** The kernel grants no lease while anybody keeps the log open, as a daemon or `tail -f` does, and none that holds for other clients of a file server. The form `held` shows that.

The late lines were also lost if the machine died before their copy was synced, which came after the truncation. Now it comes first, and is repeated until the log has stopped growing ([receipts](../receipts.md)).

**Found by** an independent tester, with the extended check of the promises (seed 91249).

**Ways that were weighed for the form `held`, and not built.** A [seal](../seals.md) cannot help, since the truncation is the rollback's own call and takes the line's trace with it.
A stop whenever no lease can be had would end every restore of two jobs that keep one log open. A new inode would lose all the colleague's later lines.
`inotify` on the directory can report that a line has come, but not bring it back. A stop on that report was not tried.

**An attempt that failed.** `FALLOC_FL_COLLAPSE_RANGE` removes bytes from the middle of a file, and cannot lose an append. It takes whole blocks only, so the log has to be padded first.
`tests/known-issues/shorten.py` tries that outside the product, 100 times beside a colleague who appends and reads with pauses of 0.1 ms.

| Way | Rounds that lost a line | Rounds in which the reader met padding |
|---|---|---|
| Truncation, on ext4 and on tmpfs | 4 and 4 | 0 |
| Collapse, on ext4 | 0 | 30 |
| Collapse of a log that was empty at the cut | `EINVAL` | |
| Collapse, on tmpfs | `EOPNOTSUPP` | |

So it trades a rare lost line for bytes that nobody has logged. Every `tail -f` would be exposed to those, since a viewer also keeps the lease away, and a death before the collapse would leave them in the log. It was not taken.

**The stop on that report** has now been built (`rollback/tails/tripwire.rs`). Without a lease, the rollback counts the writes that `inotify` reports from its last look on. If there are more than its own and the lines that it can
account for, the run stops with 65 and names the log. The line does not come back, and the same command then goes on. The form `held` accepts that stop, for which it used to be void.
A colleague who builds one line from several writes in that instant causes a needless stop. Another client's write raises no report, and is still lost; no case shows that.
