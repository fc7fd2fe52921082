# B1682: `prune` of a stopped job said that only one snapshot was kept (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** It answered "only snapshot 8 is kept", while the archive still had six older ones.

**Cause.** Only a running job writes to its archive, and both cases gave the same answer.

**Fix.** The answer says that the archive's older ones stay, and how to drop them. It costs nothing.

**Test.** `a_later_allocation_goes_back_to_an_older_snapshot_of_the_archive_with_its_files` in `tests/tests/lifecycle/archive.rs`.
