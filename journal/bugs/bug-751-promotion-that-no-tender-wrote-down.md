# B751: The ledger stopped for good if one of two disks was lost just after a promotion

**How it showed.** By reading the paths beside [B750](bug-750-write-acknowledged-by-a-lone-voter.md), and then in the tests below.

**Cause.** A lone voter promotes its learner in etcd, and the tenders write that down a moment later. If either disk was lost in between, the survivor's etcd was one of two and had no quorum,
while its tender knew of one voter and a learner. No rule let either go on. The learner said `etcd has lost the disks of 0`, and the voter waited for a leader, although each held every write.

**Fix.** A lone voter that has not served for 8 s, and whose learner a quorum of the group does not hear, carries on alone as one of two would. It has every write, promoted partner or not.

The learner needs proof, since a voter can do without a learner and might be going on elsewhere. It looks in its own log for a committed promotion that is later than the council (`tender/etcd_log.rs`), and
then counts itself as one of two, under the usual rules. The proof is there if any write has been acknowledged since, because settling tells both disks what is committed. etcd's list of members
would not do: a learner that has just started fills it from its command line, where all are voters.

**Tests.** In `crates/node/ledger/tests/etcd_supervisor/one_disk.rs`, `a_learner_whose_etcd_supervisor_missed_its_promotion_outlives_its_partner` and `and_so_does_the_voter_whose_etcd_supervisor_missed_it` wait in vain without the fix.
`a_learner_that_has_no_vote_never_carries_on_alone` guards the other side.

**Cost.** A lone voter first waits 8 s, and a learner reads its own etcd's log.

**Found by** reading the code beside B750; who read it is not recorded.
