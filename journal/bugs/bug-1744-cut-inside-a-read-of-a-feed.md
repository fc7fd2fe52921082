# B1744: A cut inside a read of a feed makes the next loss stop the run

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A model followed a feed by `read`. After a snapshot, an append and a loss, the run stopped with 65.

**Cause.** The read's length was chosen before the cut, so the restored call got the later bytes.

**Fix.** Bytes beyond the former end are taken back: the count is lowered, and the descriptor is moved back. They stay in the unused part of the buffer. A copy in the kernel still stops the run.

**Cost, counted and not timed.** One more `statx` for each redone read.

**Test.** `fixed/b1744_cut_inside_a_read_of_a_feed.py`.
