# B951: A resumed job read old data through a link that had been pointed elsewhere

**How it showed.** Each node's `../data` was pointed at newer data after the first snapshot. The job resumed in new trees whose link led to the old data, read that, and ended with 0.

**Cause.** The fix of [B922](bug-922-link-to-another-known-directory.md) noted the links only once.

**Fix.** Every snapshot notes them.

**Test.** `a_link_counts_as_it_was_at_the_snapshot_that_is_restored`, in `spares_inputs`.

**Cost.** Two listings at each snapshot.

**Found by** an independent tester who attacked the fix of B922.
