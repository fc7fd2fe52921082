# B3610: A peer is blamed for a sender that is known to be slow (fixed)

**Found by** reading the coordinator, after [the run on 500 machines](../where-the-time-goes.md#what-stands-in-the-way).

**How it showed.** One machine sent its piece at 15 MB/s. After 60 s the coordinator called the receiver slow, and ordered a second copy over the same link. It costs time only.

**Cause.** A late copy was always laid at the receiver's door, even if its sender had been named as slow.

**Fix.** If the sender is known to be slow and the receiver is not, the copy gets four times the usual patience. The wait stays bounded, since the receiver may be slow too, and not yet known to be.
Ten times was tried first. It took the further copy from `a_piece_whose_copies_are_all_late_gets_only_one_more`, and no real run has needed so much.

**What is left.** A sender that has not been named yet still gets the second order, and we do not know when the one in that run was named. The fix has run only in the simulator, whose copies do not share a link's rate.

**Test.** `a_peer_is_not_blamed_for_a_host_that_is_known_to_send_slowly`.
