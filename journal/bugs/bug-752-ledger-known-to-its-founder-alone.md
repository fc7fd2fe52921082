# B752: A new ledger acknowledged writes before a second disk knew that it existed

**How it showed.** By reading the paths beside [B750](bug-750-write-acknowledged-by-a-lone-voter.md), and then in the test below.

**Cause.** The founder's clients could write as soon as it had opened the council in its memory. The other tenders write that down when they hear of it, and a proposal is never written down. After a power cut in between that
took the founder's disk, all machines would be blank. They would found an empty ledger, and delete the data that held the acknowledged entry.

**Fix.** A member's tender writes the key `cutline/founded` once it hears a majority of the voters, and all that it hears have the open council on their disks. Nothing is settled without that key. It is in etcd and not in the tenders' gossip,
because most machines of a large group do not hear the members.

**Test.** `a_new_ledger_acknowledges_nothing_while_only_its_founder_has_written_it_down` in `crates/node/ledger/tests/etcd_supervisor/one_disk.rs`. Without the fix its swap is applied.

**Cost.** A job's first write waits for a round of the tenders, about a quarter of a second.

**Found by** reading the code beside B750; who read it is not recorded.
