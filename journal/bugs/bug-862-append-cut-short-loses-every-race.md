# B862: One spell of a full disk could end the run after sixteen restores

**How it showed.** A full disk cut one rank's line in a shared log short, and a snapshot committed. After each restore another rank, which had not been waiting to append, got into that line again.
With 32 ranks that once went on until the run stopped with 65. No log was wrong.

**Cause.** After a restore only those processes gave way that had been waiting for room ([B668](bug-668-line-inside-another-on-a-full-disk.md), [B816](bug-816-restored-rank-gets-into-a-half-made-append.md)).

**Fix.** Every restored rank does, and so do its children: for two seconds from the moment that the ranks are let go, none is made to a file that ends on a sector's boundary. That takes the place of both earlier rules.

**Test.** `so_does_one_that_was_not_waiting_at_all`, in `files`. It shows the holding back, and not the race.

**Cost.** After any restore, a rank loses up to two seconds, once, if a file that it appends to has a multiple of 512 bytes.

**Limits.** A rank that needs more than those two seconds to go on with its append can still be overtaken. That is part of B668.

**Found by** an independent tester.

**Since then** no commit holds a half-made append, so the holding back and its test are gone: see [B668](bug-668-line-inside-another-on-a-full-disk.md).
