# B991: An edit in place is missed under a duplicated descriptor (open)

**Found by** testing of the [work that did not land](work-that-did-not-land.md), and shown again since.

**How it shows.** A model opens a small input, duplicates the descriptor and closes the first. A script edits the file in place, and the model reads the new bytes. After a loss it gets the old ones, and the job returns 0.
The case is `open/b991_edit_under_a_duplicated_descriptor.py`.

**Cause.** Redone work gets the copy of an input that was closed before the edit. But a duplicate, an inherited descriptor or a mapping outlives that `close`.

**Not fixed.** The fix of e3d2a988 rests on its notes of every span that is read, which are not small.
