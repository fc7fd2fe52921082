# B1220: With memory nearly full, snapshots are given up (fixed, but for the pause)

**Found by** independent testing of limping machines.

**How it showed.** Two ranks of 300 MB rewrote it without a rest, under a limit of 690 MB. Sixteen snapshots were given up, and none committed.

**Cause.** A snapshot is given up once half of the little that was free at the cut has gone. The agent's own 40 MB of buffers were enough for that.
And the program was let go after the cut, and changed pages until its checkpointer had a core to stop it again.

**Fix.** While less than the margin is free, the agent makes no large buffers, and a rank stays stopped from its cut on. The same run then had six commits, and gave none up. The two changes were not measured apart.

**Cost.** Smaller writes under such a limit, and one look at the limits before each cut.

**What remains.** Such ranks stood still for 5 to 9 s in that run, on busy cores. They are [now slowed evenly](../short-memory.md), but still go no faster than the disk.
A page cannot change before its old bytes are somewhere, and there is no memory for them.

**Test.** `quiet/b1220_short_memory_gives_snapshots_up.py`.
