# B119: etcd never elected a leader again, if its leader was lost while it removed a member

**How it showed.** The check of the promises found it with seed 27042: a power cut of one member, and then the loss of another's disk. All machines waited for a leader for ever.

**The cause.** Member A restarts and stands aside. The leader, B, removes it from etcd, and is destroyed before it has told the other tenders. etcd's voters are now B and C, but every tender still counts three. So A's etcd exits at each start, and C never goes on alone, as one of two would.

**The fix.** A member without a quorum is asked whom it counts (`tender/roll_call.rs`). If C's own etcd has removed A, then C is one of two, and goes on alone under the usual rule: a quorum of the group is with it, and none of them hears B.

A's word would not do. A and B could have committed the removal while C lagged, and C's disk would then lack writes. C's list is believed only if C has got as far in etcd's log as the tenders' last change, and only after it has stood for 8 s, since an etcd that starts goes through its old lists.

**Two wrong guesses.** An etcd that starts without a quorum answers no client, so the question goes to its peer port. And that port can take 5 s to hang up after its answer.

**The tests.** `a_member_that_is_lost_while_it_removes_another_does_not_stop_the_ledger` in `crates/node/ledger/tests/etcd_supervisor`, and `one_of_three_goes_alone_only_if_its_own_member_has_removed_the_third`.

**If C lost its power as well,** within 2 s of an earlier change of members, it still waited: a tender writes its progress down only that often, so C's list was not believed. Now such a tender reads how far its
member has got from etcd's own log (`tender/etcd_log.rs`). If that cannot be understood, it waits as before. The test is `nor_does_it_if_the_survivor_had_not_yet_written_its_progress_down`.

**Found by** the check of the promises.
