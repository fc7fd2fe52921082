# B1581: While kept files wait for room, no suspension ends the job (partly fixed)

**Found by** independent testing of the fix of [B1173](bug-1173-full-disk-for-kept-files.md), which brought it.

**Cause.** The wait was part of a block's saving, and a suspension waits for that without a limit.

**Fix.** Such a snapshot is given up, and the job runs on. A suspension then ends on the last commit after a minute.

**Left.** After the ranks have exited, the job still waits until there is room or it is killed. Its commit is intact.

**Test.** `tests/known-issues/fixed/b1581_suspension_waits_for_room_for_ever.py`.
