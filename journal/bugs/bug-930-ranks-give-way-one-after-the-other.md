# B930: After a restore, ranks that appended in turn stood still for two seconds each

**How it showed.** Sixteen ranks appended their parts of a field in rank order, each a multiple of 512 bytes. After one restore that took 31 s in place of 0.6 s.

**Cause.** The fix of [B862](bug-862-append-cut-short-loses-every-race.md) brought it. Each rank's two seconds began at its own first append.

**Fix.** They begin when the restored ranks are let go, which is the same moment for all.

**Test.** `ranks_that_append_in_turn_give_way_all_at_once`, in `files`. The tests of B816 and B862 now measure from the loss, since the two seconds no longer begin at the append.

**Cost.** None.

**Found by** an independent tester who attacked the fix of B862.

**Since then** no commit holds a half-made append, so the holding back and its test are gone: see [B668](bug-668-line-inside-another-on-a-full-disk.md).
