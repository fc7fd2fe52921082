# B991: An edit in place is missed under a duplicated descriptor

**Found by** testing of the [work that did not land](../work-that-did-not-land.md), and shown again since.

**How it shows.** A model opens a small input, duplicates the descriptor and closes the first. A script edits the file in place, and the model reads the new bytes. After a loss it gets the old ones, and the job returns 0.
The case is `fixed/b991_edit_under_a_duplicated_descriptor.py`.

**Cause.** Redone work gets the copy of an input that was closed before the edit. But a duplicate, an inherited descriptor or a mapping outlives that `close`.

**Fix.** The read notes a span, as for [B982](bug-982-open-input-grows.md), which the copy does not have, so the run stops. A span says which version its descriptor was opened at, and is held only against that open.
So a steering file that is edited between two `cat <file` stops nothing. A later open does not vouch for an older descriptor of the same process.

**Cost.** That of B982.

**Tests.** `an_open_input_that_no_longer_has_the_bytes_that_were_read_stops_the_run` and `a_steering_file_that_is_edited_between_its_uses_does_not`.

**A remainder.** A program that had inherited its descriptor took the present version for the one that was opened. If another child had opened the edited file, the read passed for that
child's, and the job returned 0 with the old bytes. Now whoever opens a second version of a file looks for older descriptors in all of the rank's processes, and marks that version
(`input_replay/inherited.rs`). An inherited read of a marked version is held against every open. That costs one `readlink` for each open, and a walk through `/proc` for each process that opens an edited file.
The test is `so_does_one_under_an_inherited_descriptor_after_another_child_has_opened_the_edited_file`.
