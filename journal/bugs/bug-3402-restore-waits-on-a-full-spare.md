# B3402: A restore waits on a spare whose own disk is full (fixed)

**Found by** independent testing of failures of machines and networks.

**How it showed.** The spare had no room for the lost rank's files. The job stood still beside another spare that had.

**Cause.** The load waited for room, and told only the user.

**Fix.** After ten seconds it tells the coordinator, which moves the block if it can.

**Test.** `a_spare_without_room_for_the_files_gives_way_to_another`.
