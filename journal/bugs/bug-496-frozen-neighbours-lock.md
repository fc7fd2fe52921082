# B496: A restore waited for ever for a lock that a frozen machine held

**How it showed.** `a_machine_that_has_missed_a_suspension...` failed once: after a machine was frozen, the restore never finished and named no reason. Freezing a machine
just after a commit failed twice in 396 tries, and the one that was examined was the same.

**Cause.** Machines that share a directory which each takes for its own take turns by a lock, one for each incarnation. One was frozen while it held it, in a snapshot.
Its neighbour waited in `flock`, and meanwhile held the mutex that its own next restore needed.

**Fix.** The wait asks every millisecond whether the incarnation is still running, and ends with it. So does the wait for a rollback's lock, which had the same shape and has no test of its own.

**Test.** `a_frozen_neighbour_that_holds_the_disks_lock_holds_up_nothing_after_its_incarnation`, in `crates/node/files/tests/disks`. It fails without the fix. The freeze was
repeated 107 times with the fix, which is too few to prove anything, and never hung.

**Cost.** Up to a millisecond more, when two nodes want the lock at once.

**Found by** the test suite.
