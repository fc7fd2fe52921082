# B1747: A cut inside a poll lets the restored call find the future

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A model polled by `open`, `opendir`, `unlink` or `rename`. Its first call after a restore found a flag that had come long after the snapshot, and the job returned 0 with the old forcing.

**Cause.** The replay was decided before the cut, and the call was made after the restore.

**Fix.** Those of [B1740](bug-1740-flag-slips-past-the-replay.md) and [B1742](bug-1742-polled-removal-is-noted-as-vain.md) cover this too.

**Left open, from reading.** A cut inside a `mkdir` or an exclusive creation that polls another program's lock. The restored call gets the lock at once if that is free by then.

**Cost, counted and not timed.** Theirs.

**Test.** `fixed/b1747_cut_inside_a_poll_finds_the_future.py`.
