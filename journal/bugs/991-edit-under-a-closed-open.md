# B991. An edit in place is missed under an open that is noted as closed

**The problem.** Redone work gets the copy of a small input that was closed before somebody edited it. But a child's opens are all noted as closed, and a duplicate, an inherited descriptor
or a mapping outlives any `close`. In three runs the lost work printed the new bytes, the redone work got the old ones, and the job returned 0. Spans were checked only for the file that the
redone work gets, which was the copy.

**The fix.** The copy is refused, with 65, if the rank's lost work has a span of another version of that file. A mapping notes a span of no version, once for each file and epoch.

**Not chosen.** Noting a child's real `close` proves nothing, since a shell's `<` closes the first descriptor at once. Never counting a duplicated one as closed would stop every `read x <steering`.

**The price.** A program that inherits a descriptor notes a span of the whole file, and so does the first read after a cut, an empty one. Neither says which open it belongs to. So two `cat <steering` in
lost work, with an edit in place between them, stop the run needlessly (B994).

## B993. Spans went by file, and most were not synced
So the old copy was still given in three cases, and two more showed on the way.

| The edit was read through an old descriptor, and | The fix |
|---|---|
| the reader had inherited that across `exec`, and had opened the edited file first | A program's first open lists the descriptors that it has inherited. |
| a cut that never committed came between the edit and the read | A cut proves nothing, so the next read still hashes what had changed. Beyond 8 MiB the file must keep its stamps instead. |
| a power cut took the span | A span is synced unless the process has opened all its descriptors at that version, or the file has only grown again. |
| the file was opened again and then put back, so that the span passed for that open's | Each span with a hash is checked. |
| the file was then replaced or removed | Its spans are held against whichever file the redone work gets, also if the job had written its first version. |

A span of a version at which all descriptors were opened says so, and stops nothing. That replaces a guess from the order of the notes, and ends B994 for a read across a cut.

**Cost, counted and not timed.** One listing of descriptors for each program, and one sync for each child that reads somebody else's file through an inherited descriptor.
A table of opened versions that a rank shares with its children would spare most of those syncs. Stopping at any edit after a gap needs none, but would end each steered run on a file server that loses a node.

The tests are `an_edit_under_an_old_descriptor_stops_the_run_although_the_file_was_opened_again`, the one after it, and `a_cut_proves_no_change_since_it_may_never_commit`.
