# B3145: An image's writer kept a lock that the model had dropped (fixed)

**Found by** independent testing of the inside of a rank.

**How it showed.** With no failure, some 800 calls of `flock` with `LOCK_NB` were refused in 25 snapshots. The end of a pipe could come late too.

**Cause.** A `flock` lasts as long as any mapping that was made through its descriptor, and the clone had a copy of each. It also closed its descriptors only after the
thaw.

**Fix.** The thaw waits until the clone has closed the program's descriptors and dropped its shared mappings. A private mapping of a file that the rank has locked is made
again through our own descriptor, with the pages that the program has written. Copying it whole would have stopped a rank with a large table for seconds.

**Left.** If a rank first locks a file after a cut, through a descriptor by which it had mapped the file before that cut, and drops the lock only by closing and
unmapping, the lock lasts until that image is written.

**Test.** `a_program_may_drop_locks_kill_children_and_replace_code_while_its_images_are_written`.
