# B3147, B3323: A restore needed two descriptors for each end of a pipe (fixed)

**Found by** independent testing of the inside of a rank, and of what a restore needs.

**How it showed.** Commits whose pipes filled over half of `ulimit -n`, the wrapper's or the machine's, could not be restored.

**Cause.** All pipes were made and set aside above the program's numbers before the first was put in its place, and that under the program's own limit.

**Fix.** Each descriptor goes into its place as it is made, and the limit is imposed last. A cut that has fewer than sixteen descriptors to spare under a high limit is
not committed.

**Test.** `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`.
