# B691: A frozen rank's long write could land after the rollback

**How it showed.** In a review of the fix for [B7](bug-007-large-appends.md), with a write that was held up halfway. The rollback found the old bytes still there, and ended. Then the write went on.

**The cause.** Since that fix, a write to a local disk is made in one call, however long. Only a fatal signal ends one, so that of a frozen rank can outlast the lease. A rollback
wrote only what differed, and so took no lock.

**The fix.** On a local disk, a rollback that has bytes to compare first sets the file's size, even if that is right. The kernel makes that call wait for the write.

**The test.** `a_rollback_waits_for_a_write_that_is_still_under_way` in `crates/node/undo/tests/interruptions.rs`. It needs `userfaultfd`, and does nothing without.

**What it cost.** One call for each file that has been overwritten.

**Found by** a review of the fix of B7.
