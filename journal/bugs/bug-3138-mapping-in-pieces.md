# B3138: `mremap` failed for mappings that cutline had left in pieces (fixed)

**Found by** independent testing of the inside of a rank.

**How it showed.** `mremap` gave `EFAULT` for a private mapping of a file that had been partly protected at the cut. With no snapshot, it did so for memory that was
committed in steps.

**Cause.** The kernel does not join pieces that were restored separately, or of which only one has our advice of huge pages. The fallback of B390 covered only anonymous
memory after a restore.

**Fix.** It now covers any pieces that are alike and follow each other in their file, `MREMAP_FIXED`, and any process that has been given that advice.

**Left.** The pieces of a mapping whose file was gone at the restore are separate copies, and still cannot be grown together.

**Test.** `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`.
