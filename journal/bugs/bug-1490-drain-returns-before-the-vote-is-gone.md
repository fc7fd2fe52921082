# B1490: `drain` returns while the drained machine still votes (fixed)

**Found by** independent testing of the fix of [B1102](bug-1102-shutdown-takes-the-ledger.md).

**How it showed.** A machine was switched off as soon as `drain` had returned, and another voter was lost a second later. The ledger stopped, with two of four voters.

**Cause.** A drained voter was let go as soon as the others were a majority, even while its replacement was under way.

**Fix.** It is let go with its vote only if every other fit node of the roster votes already, and there is no voter too many. The roster is asked, since offers come only after the members have canvassed.

**Cost.** `drain` of a voter waits for the change of members. If a node never offers a seat, it waits 75 s, and warns.

**Test.** `a_drained_voter_may_go_with_its_vote_only_if_no_node_is_left_to_take_it`.
