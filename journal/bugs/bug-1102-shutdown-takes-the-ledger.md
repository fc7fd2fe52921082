# B1102: Machines that are shut down take the ledger's quorum along (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** Two of seven machines got SIGTERM. They were two of etcd's three voters. They left after 10 s, and nothing committed again.

**Cause.** The coordinator knew nothing of votes, and etcd's members were replaced only after they had fallen silent.

**Fix.** The rule of [B1101](bug-1101-shutdown-takes-both-copies.md) covers votes too. The coordinator tells a node that it is leaving, and the node tells the other etcd supervisors.
The one beside etcd's leader admits a machine that stays, and then removes the one that leaves (`reconfiguration::retirement`). A leader first passes the lead on.
Each node reports whether it still has a vote, and is let go only without one, or with a warning after 75 s.

**Not chosen.** Starting at the signal itself would change the membership while a batch system's notice is still spreading. Letting a voter go as soon as the others are a
majority is quicker, but two that have not yet heard of each other would both think so. A drained machine does follow that rule, since drains come one after the other
and three machines would otherwise be left with two voters.

**Cost.** A voter's shutdown takes some seconds longer.

**Tests.** `all_three_members_hand_their_votes_over_before_they_are_shut_down` on real etcd, `nodes_that_do_not_stay_are_replaced_before_they_lose_their_votes`, and
`a_voter_stays_until_it_has_no_vote_or_its_time_is_up` in the simulator.
