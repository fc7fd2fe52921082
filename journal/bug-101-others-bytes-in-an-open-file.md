# B101: A rollback removes what others wrote into an open file, or near a power cut

**How it showed.** What another program had written into a file while the job had it open was gone after a rollback, with no notice.

**The cause.** For a file that is no log, the notes said only that the job had it open. Near a power cut they are not believed at all.

**The fix.** Before a write, a process notes the *span* that it is about to change, and a time by which it will have begun. Before a rollback changes a file, it keeps
whatever it would destroy outside the spans. If the file was written after the last of those times, it keeps all that it would destroy. Notes that a power cut or a lost
client has taken only make it keep more. The copies go to `nodes/NODE/set-aside/` in `--dir`, as those of [B18](bug-018-colleagues-lines.md) do, with the offset in their names,
and a warning names each.

[An earlier attempt](set-aside-data-path.md) kept everything, and grew with each restore. Now an ordinary loss on a local disk keeps nothing.

**The tests.** `what_somebody_else_writes_into_an_open_file_is_kept_and_named`, `nothing_is_kept_of_what_the_job_alone_has_written` and
`what_somebody_else_writes_near_a_power_cut_is_kept_and_named`, in `crates/node/files/tests`.

**What it cost.** One more small write for each of a file's first 32 new ranges in an epoch. Later spans are rounded more and more, so that a long output needs
a few hundred notes at most, and one a second for the time. After a power cut, or the loss of a file server's client, the job's own last bytes may be kept and warned of.

**Over the job's own new bytes.** The job's next write used to hide such a write. Now a process reads the clock after each write to a local disk. After a pause of a millisecond it looks at the
file before it goes on, and likewise at a close or a snapshot. A later time of modification is another process's, and gets a note. If no other process of the job has written the file, the rollback
keeps all that it would destroy. That costs a reading of the clock and a lock for each write, and an `fstat` after each pause. The test is `so_is_a_write_over_the_jobs_new_bytes_after_which_the_job_goes_on`.

**The second fix.** Spans and times missed a write within a tick of the job's, among several writers, under a mapping or on a file server, and the copies had limits. [Receipts](receipts.md) have replaced them.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them listed it as a bug.
