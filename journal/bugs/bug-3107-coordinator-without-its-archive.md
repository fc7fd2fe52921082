# B3107: A coordinator whose archive hangs keeps its office (fixed)

**Found by** independent testing of the record of requests.

**How it showed.** Its ranks moved, but nothing committed any more, and the next loss was not restored.

**Cause.** Only the coordinator writes notes, and nothing but the ledger could end its term.

**Fix.** It resigns; see [the net](../jobs-that-are-never-saved.md).

**Test.** `a_coordinator_whose_mount_fails_gives_way`.
