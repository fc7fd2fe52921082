# B1340, B1350: A read error that passes is taken for lasting damage (fixed)

**Found by** independent testing of file servers' and disks' errors.

**How it showed.** Two seconds of `EIO` or `ESTALE` in the archive ended a resume with 65 (B1340). Fifteen seconds of `EIO` on the disk with a piece's last copy
left the restore waiting for a dead machine, long after the disk worked again (B1350).

**Cause.** A store takes `EIO` for damage, which suits a node: its copy is replaced at once. But the archive has no other copy, and nothing read a condemned copy again.
A store that could not read an index said that it lacked the piece.

**Fix.** A damage says whether it is a refused read. From the archive, that is a transient error, as is an index that is there and could not be read, or such a note.
The scrub reads a node's condemned copies too, and one that is whole counts again.

**Cost.** An `EIO` in the archive that stays ends the resume after the usual retries, not at once. A bad copy is read up to its first fault with each round of the scrub.

**Tests.** `a_file_that_cannot_be_read_just_now_is_tried_again_and_one_that_is_gone_is_not` and `the_last_copy_counts_again_once_it_can_be_read_again`. The note's error has none.
