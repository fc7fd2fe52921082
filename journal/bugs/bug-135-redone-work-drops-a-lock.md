# B135: Redone work lost its `fcntl` lock, and two ranks were in the critical section

**How it showed.** Three ranks added to a counter under a `lockf` on a file of its own, and looked at that file with `stat` while they held
the lock. After ten losses the counter was 119 for 123. It came with the fix of [B21](bug-021-redone-work-reads-other-inputs.md).

**The cause.** Redone work compares a file with what the lost work had read there. It opened the file for that, and closing any descriptor
drops the process's `fcntl` locks on the file.

**The fix.** The comparison reads through the descriptor that the journal keeps for a locked file.

**The test** is `a_lock_outlasts_the_comparison_of_its_file_with_what_the_lost_work_has_read` in `redone_inputs`.

**The cost.** Another thread's first lock on a file waits for a comparison that is under way.

**Found by:** not recorded.
