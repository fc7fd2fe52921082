# B646: A restore or a snapshot waited for a dead disk once for each chunk

**How it showed.** In the promise check (seed 52123), a machine's disk answered everything with `EIO` while its processes lived. The restore said
"still restoring" for minutes, with spares idle, and named no machine.

**Cause.** A new piece borrows the chunks that the store has already, and reads each of them back first. Every read that fails is tried again for
0.6 s, and the failure only meant "not this chunk". An image has thousands.

**Fix.** After one read that has failed through all its retries, that copy or that part of a snapshot borrows nothing more that needs reading. The chunks
are written instead, which either works or shows that the disk is dead, and then the machine is left out as before.

**Test.** `io_errors::a_store_that_cannot_be_read_is_not_asked_for_one_chunk_after_another`. Without the fix its snapshot took over three minutes.
The seed holds now.

**Cost.** After such a failure, one piece takes the room of a whole one.

**Found by** the check of the promises.
