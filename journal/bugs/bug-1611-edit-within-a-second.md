# B1611: Where times are whole seconds, redone work gets the version before the one that was read

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A script wrote two inputs of one size over one name within a second, and the model read both. After a loss it got the first twice, and returned 0.

**Cause.** An open that found the last one's size and times counted as a repeat, with no look at the bytes.

**Fix.** The bytes are hashed again at each open, until one has come a whole tick after the first. That goes by the rank's own clock, so a file server's need not agree.

**Left open.** A file that is too large to be hashed, and two versions in one tick that are read through one descriptor or come during the redone work.

**Cost, counted and not timed.** A file that is less than a day old is hashed at least twice in an epoch in which it is opened twice.

**Tests.** `fixed/b1611_edit_within_a_second_is_replayed_stale.py`.

The case of what is left open is `open/b1611_large_input_is_edited_within_a_second.py`.
