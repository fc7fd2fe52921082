# B750: A lone etcd voter acknowledged writes that only its own disk held

**How it showed.** `a_swap_whose_writer_died_before_settling_it_does_not_part_the_members` failed once in CI. Of two machines, the second lost its disk, a swap was
acknowledged, and the first lost its disk. Both then said `etcd has lost the disks of 0, 1`. The log had no line about a learner: the second machine had never got a member again.

**Cause.** The survivor of two voters restarts its etcd as the only one, at the same address. What kept writes from it was that a tender gives its clients no address while
it knows of one voter. But a tender that had not yet heard of the change still had the address, for up to half a second here, and for longer in a large group or behind a cut. So did a
request that was under way. Its write was acknowledged on one disk.

**Fix.** The member that is to settle a write is first asked how many voters there are (`check_disks` in `ledger/src/etcd.rs`). With one, in a group of several machines, nothing is settled, and so
nothing is acknowledged or read. The answer cannot go stale unnoticed: the voters come down to one only by a restart, which begins a new term, and a write that meets a new term is repeated.

**Test.** `a_lone_voter_acknowledges_nothing_to_a_client_that_takes_it_for_one_of_two` in `crates/node/ledger/tests/etcd_supervisor/one_disk.rs`. Without the fix its swap is applied. The test that showed the bug is unchanged.

The same lag between etcd and its tenders was behind [B751](bug-751-promotion-that-no-tender-wrote-down.md) and [B752](bug-752-ledger-known-to-its-founder-alone.md).

**Cost.** Two more requests for each swap, which need neither a disk nor a quorum.

**Found by** CI.
