# B101: A rollback removes what others wrote into an open file, or near a power cut

**How it showed.** What another program had written into a file while the job had it open was gone after a rollback, with no notice.

**The cause.** For a file that is no log, the notes said only that the job had it open. Near a power cut they are not believed at all.

**The fix.** Before a write, a process notes the *span* that it is about to change, and a time by which it will have begun. Before a rollback changes a file, it keeps
whatever it would destroy outside the spans. If the file was written after the last of those times, it keeps all that it would destroy. Notes that a power cut or a lost
client has taken only make it keep more. The copies go to `nodes/NODE/set-aside/` in `--dir`, as those of [B18](bug-018-colleagues-lines.md) do, with the offset in their names,
and a warning names each.

[An earlier attempt](../set-aside-data-path.md) kept everything, and grew with each restore. Now an ordinary loss on a local disk keeps nothing.

**The tests.** `what_somebody_else_writes_into_an_open_file_is_kept_and_named`, `nothing_is_kept_of_what_the_job_alone_has_written` and
`what_somebody_else_writes_near_a_power_cut_is_kept_and_named`, in `crates/node/files/tests`.

**What it cost.** One more small write for each of a file's first 32 new ranges in an epoch. Later spans are rounded more and more, so that a long output needs
a few hundred notes at most, and one a second for the time. After a power cut, or the loss of a file server's client, the job's own last bytes may be kept and warned of.

**Over the job's own new bytes.** The job's next write used to hide such a write. Now a process reads the clock after each write to a local disk. After a pause of a millisecond it looks at the
file before it goes on, and likewise at a close or a snapshot. A later time of modification is another process's, and gets a note. If no other process of the job has written the file, the rollback
keeps all that it would destroy. That costs a reading of the clock and a lock for each write, and an `fstat` after each pause. The test is `so_is_a_write_over_the_jobs_new_bytes_after_which_the_job_goes_on`.

**The second fix.** Spans and times missed a write within a tick of the job's, among several writers, under a mapping or on a file server, and the copies had limits. [Receipts](../receipts.md) have replaced them.

**The third fix.** Two cases were left. A file that the job could write to and not read was passed over, and now stops the rollback before it changes anything (`another_users_log_that_cannot_be_read_is_not_cut`).
An edit during the rollback was looked for once, by the time of modification. That guess is gone. `rollback/seen.rs` keeps a hash of each 4 KiB that has been judged, and compares right before each write and each cut.
A file that is no log is cut a MiB at a time, so that no long reading lies between a look and its call. 
Of a file that gets a new inode, the part that is copied is watched too. The test is `an_edit_that_comes_at_any_step_of_a_rollback_stays_or_is_kept`. The cost is two or three more readings of the lost output, which was not timed.

**The fourth fix.** The last look at a deleted file needed the rollback's machine to live. Now the file is [renamed to a hidden name](bug-004-directory-archived-twice.md#a-rollbacks-own-removals) and compared there.
An attempt that finds one judges it anew, by its receipts and its successor (`an_interrupted_deletion_hides_neither_an_edit_nor_a_taking`). And an edit could be there whenever the file was hashed, and gone while it
was judged or copied. Now each of those readings is compared with the hashes too, and a cell that differs counts as edited (`an_edit_that_is_taken_back_and_made_again_is_kept`).

**The limit.** An edit between the last look and the call is still lost. Linux has no call that writes or truncates only if the bytes are unchanged, so every order of calls has such a gap, as with [B834](bug-834-lines-during-a-rollback.md).
Locks bind only those who ask for them. A lease is refused while anybody has the file open, is for its owner alone, and does not reach a file server's other clients. A new inode only moves the gap: whoever has the old one open writes into a deleted file.
A log is cut in one call, since each further cut could meet an append, so its gap includes one reading of its new lines. Afterwards the file is the same, byte for byte, whether or not the edit came, so no later check can tell.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them listed it as a bug.
