# B1747: A cut inside a poll lets the restored call find the future

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A model polled by `open`, `opendir`, `unlink` or `rename`. Its first call after a restore found a flag that had come long after the snapshot, and the job returned 0 with the old forcing.

**Cause.** The replay was decided before the cut, and the call was made after the restore.

**Fix.** Those of [B1740](bug-1740-flag-slips-past-the-replay.md) and [B1742](bug-1742-polled-removal-is-noted-as-vain.md) cover this too.

A cut inside a `mkdir` or an exclusive creation that polls another program's lock was found by reading, and then shown: the restored call got the lock at once.
A call that had found its name taken before the cut now fails with `EEXIST` after the restore.

**Cost, counted and not timed.** Theirs, and one thread-local variable.

**Tests.** `fixed/b1747_cut_inside_a_poll_finds_the_future.py` and `fixed/b1747_cut_inside_a_poll_for_a_lock.py`.
