# B2003: On Open MPI 5, threads lose a swap on their own window (fixed)

**Found by** independent testing of the rank's runtime and MPI.

**How it showed.** Two threads in each of four ranks counted by compare-and-swap alone. In 3 of about 15 runs the count was short, with exit code 0.

**Cause.** By reading, a swap on the rank's own window is a plain compare and copy under the accumulate lock. Another rank's swap took no lock, and a second thread served it meanwhile.

**Fix and cost.** Those of [B2001](bug-2001-swap-is-not-atomic-with-fetch-and-op.md). With it, the first reproducer was right in 30 runs of 30.

**Test.** B2001's shows that the lock is taken. This race has none of its own.
