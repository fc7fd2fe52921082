# B1346: A passing read error costs archived snapshots their packs (fixed)

**Found by** independent testing of file servers' errors.

**How it showed.** While a snapshot was archived, reads of the two kept indexes gave `ESTALE`, and that of an obsolete one succeeded. The pack that all three shared was deleted, with no warning.

**Cause.** A store spared packs for an index that it could not read only if no other index had named them.

**Fix.** No pack is deleted while a wanted index is unread. That holds for the nodes' stores too.

**Cost.** Such an index keeps garbage on the disk until it has been read, repaired or dropped.

**Test.** `also_those_that_it_shares_with_a_piece_that_is_dropped`.
