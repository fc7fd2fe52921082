# B1611: Where times are whole seconds, redone work gets the version before the one that was read

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A script wrote two inputs of one size over one name within a second, and the model read both. After a loss it got the first twice, and returned 0.

**Cause.** An open that found the last one's size and times counted as a repeat, with no look at the bytes.

**Fix.** The bytes are hashed again at each open, until one has come a whole tick after the first. That goes by the rank's own clock, so a file server's need not agree.

**What that left.** A file that is too large to be hashed, and two versions in one tick that are read through one descriptor or come during the redone work.

**Cost, counted and not timed.** A file that is less than a day old is hashed at least twice in an epoch in which it is opened twice.

**Tests.** `fixed/b1611_edit_within_a_second_is_replayed_stale.py`.

**The rest.** An open of another program's file now returns only when the second of its last change is over (`input_replay/ticks.rs`). Any later edit then moves its stamps, whatever its size and however it is read.
That costs up to 1.1 s for each open of a file that has just been changed, and only where times are whole seconds. A stop at such a version was not taken, since it would hit every prompt delivery.
The case is `fixed/b1611_large_input_is_edited_within_a_second.py`. It used to be void unless the edit fell into the second of the read, which can no longer happen.

**An edit in every second.** If the file is written again during that wait, its stamps are no longer believed. One that has a hash is hashed again at its close, and counts as still open if it differs.
One that is too large for that, and has kept its size, matches no file in redone work, so a loss stops the run. The case is `fixed/b1611_input_is_edited_in_every_second.py`.

**What is left.** Such a large file, if it also changes its size during the wait, or a snapshot is cut then. It may be a feed that only grows, or a rank's own file, and only a hash of all its bytes at each open would tell.
And an edit that is undone again between an open and its close, within one second, leaves the same bytes and times as none.

**Clocks that differ.** A process now waits for a whole second by its own clock when it first meets a time that is less than five minutes old and later than all that it has waited for.
That costs 1.1 s for each newer time, where it used to cost only the rest of that second. It does not cover a clock that lags by more, or two editors whose clocks differ. Only the rule has a test; no job has run beside such a clock.

**A large file that also grows** during the wait now matches no file in redone work either, and a cut makes the wait begin again, up to five times (`fixed/b1611_large_input_grows_and_is_edited.py`).
So a loss stops a job that has opened a large feed which grows in every second. The edit that is undone again has a case too, `open/b1611_edit_is_undone_within_its_second.py`.
