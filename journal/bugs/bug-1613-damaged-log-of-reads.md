# B1613: A damaged log of reads passes for a shorter one

**Who found it.** Independent testing that damaged each kind of file in the journal.

**How it showed.** A bit flipped in a rank's log of reads, or the log was emptied. After a loss the redone work read the next input, and returned 0.

**Cause.** An entry that did not decode was skipped as if a failure had torn it.

**Fix.** A log begins with two counts: of the entries that have been written, and of those that have been synced. Each is written after it has become true. A rollback wants to find the first, and on a file server or
after a power cut the second. An entry's count of uses has a checksum too. A second empty directory says that the log has been synced, so one without its counts does not pass for new.

A rollback also notes, by an empty directory, how many entries each log has that it keeps. A rank that finds fewer fails, and the next rollback stops with 65.

The first fix took any bytes that were no entry for damage, unless they ended with a block. That missed entries which were cut off or zeroed whole, and could not be used where a cache may be lost.

**What failed on the way.** Two tests of the rollback stopped. To get a rank 1 they started rank 0 a second time, which wrote over the first one's log. They now start only rank 1.

**Left open.** The count of the last sync can be lost with the cache, and damage to just those entries is then missed.

**Cost, counted and not timed.** One read and one write more for each entry, and for each sync. On a file server the latter is one more request. A rollback reads each log of the lost work twice, and makes two directories for it.

**Tests.** `a_log_may_lack_only_what_a_power_cut_can_take`, `fixed/b1613_damaged_log_of_reads_passes_for_short.py` and `fixed/b1613_log_is_damaged_after_its_rollback.py`.

**Tried and taken out.** Commit 8e21c4a5 wrote that count through to the disk, and synced the directory that says that the log has been synced. Its test failed without that and passed with it.
But a rank that changes names at random then waited for 1,565 syncs in 1,216 steps, where under one a step is promised. Writing the count before the sync would be free, but a power cut during that sync would then look like damage.

**The count of written entries** goes to the disk with each sync. If the log has fewer after a power cut, it was damaged or the cut came during that sync, and nothing tells which. The rollback now records a gap for so many uses. Within it, redone work stops
at a file that another program has made or written since the snapshot (`a_power_cut_does_not_hide_that_the_last_note_of_a_changed_input_is_damaged`). It takes no sync. A removal, or a rename of an older file, is still missed there:
the damaged entry was the only trace of the path, and a time of change does not do, since a power cut can take the notes of our own pins.

That this cannot be closed without the second sync is shown in [the argument on power cuts](../lost-notes-of-reads.md#what-a-power-cut-can-hide).

**The second sync is back,** for a note that has found somebody else's file under a name that the process has not made (`fixed/b1613_damaged_last_note_hides_a_removal.py`). During a snapshot the agent makes it,
and a power cut can come first: that is the form `damaged` of `open/b1183_power_cut_during_a_snapshot_takes_a_note.py`. See [what is unknown](../files-at-rest.md#what-is-unknown).
