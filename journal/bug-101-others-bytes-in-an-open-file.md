# B101: A rollback removes what others wrote into an open file, or near a power cut (open)

**How it showed.** What another program had written into a file while the job had it open was gone after a rollback, with no notice.

**The cause.** For a file that is no log, the notes said only that the job had it open. Near a power cut they are not believed at all.

**The fix.** Before a write, a process notes the *span* that it is about to change, and a time by which it will have begun. Before a rollback changes a file, it keeps
whatever it would destroy outside the spans. If the file was written after the last of those times, it keeps all that it would destroy. Notes that a power cut or a lost
client has taken only make it keep more. The copies go to `nodes/NODE/set-aside/` in `--dir`, as those of [B18](bug-018-colleagues-lines.md) do, with the offset in their names,
and a warning names each.

[An earlier attempt](set-aside-data-path.md) kept everything, and grew with each restore. Now an ordinary loss on a local disk keeps nothing.

**The tests.** `what_somebody_else_writes_into_an_open_file_is_kept_and_named`, `nothing_is_kept_of_what_the_job_alone_has_written` and
`what_somebody_else_writes_near_a_power_cut_is_kept_and_named`, in `crates/files/tests`.

**What it cost.** One more small write for each of a file's first 32 new ranges in an epoch. Later spans are rounded more and more, so that a long output needs
a few hundred notes at most, and one a second for the time. After a power cut, or the loss of a file server's client, the job's own last bytes may be kept and warned of.

**Left open.** Bytes at offsets where the job has written since the snapshot, or within the rounding of those, are lost if the job wrote to the file less than two
seconds before or at any time afterwards, has mapped it, or it is on a file server. Only a checksum of each write could tell, which would cost a note and a pass over the bytes for every write.
At most 16 MiB of a file are kept, 64 pieces or 128 MiB in one rollback, and nothing if the journal's disk is full.
