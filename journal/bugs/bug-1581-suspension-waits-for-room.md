# B1581: While kept files wait for room, no suspension ends the job (fixed)

**Found by** independent testing of the fix of [B1173](bug-1173-full-disk-for-kept-files.md), which brought it.

**Cause.** The wait was part of a block's saving, and a suspension waits for that without a limit.

**Fix.** Such a snapshot is given up, and the job runs on. A suspension then ends on the last commit after a minute.

**After the ranks had exited,** the job's end still waited with the lock of the list of such files. The suspension's snapshot waited for that lock, and so counted as writing. The end now gives the lock back between its tries.

**Cost.** Such a suspension takes a minute, and gives up the work since the last commit.

**Test.** `tests/known-issues/fixed/b1581_suspension_waits_for_room_for_ever.py`, and `b1581_suspension_after_the_ranks_have_exited.py` beside it.
