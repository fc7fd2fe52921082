# B1220: With memory nearly full, snapshots are given up (open)

**Found by** independent testing of limping machines.

**How it shows.** Snapshots are given up one after another, or pause the ranks for seconds.

**Fix.** None has been built.

**Test.** None yet.
