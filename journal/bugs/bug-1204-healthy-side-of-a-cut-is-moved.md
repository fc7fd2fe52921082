# B1204: The healthy side of a cut is moved until no spare is left (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** One of two working machines lost its channel port. The other's ranks were moved to one spare after the next, and the job then stood beside two idle machines.

**Cause.** With one peer each, both sides of a cut look alike. The tie always went to the later block, and nothing was remembered.

**Fix.** The coordinator remembers who stayed. If that host is cut off from its peer again, it is the one to move, and the peer that was moved for it is a spare again.
That happens once, so a cut that no move can cure still ends in a warning, and not in endless restores.

**Cost.** Half of such cuts take two restores. A new coordinator does not know who stayed, and takes one more.

**Test.** `if_a_move_does_not_end_a_cut_the_other_side_is_moved_and_the_first_is_a_spare_again`.
