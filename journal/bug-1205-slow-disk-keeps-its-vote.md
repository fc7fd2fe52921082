# B1205: A spare with a slow disk keeps its vote (partly fixed)

**Found by** independent testing of slow machines, in one run on busy cores.

**How it showed.** After one death the ledger elected no leader.

**Cause.** One of the two voters that were left had a disk of 0.5 MB/s. Nothing told the ledger of a slow disk.

**Fix.** A node whose disk has been named slow hands its vote over as a drained one does, and offers no seat.

**Cost.** A change of the ledger's members for each such verdict on a voter.

**Left.** A death before the disk has been named, as in the reproducer, where both come at once: the members cannot be changed without a leader.

**Test.** `a_spare_is_unfit_to_vote_while_its_disk_is_slow` covers the verdict, and the tests of a drain cover the handover.
