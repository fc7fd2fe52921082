# B1590: After a cut has been mended, commits keep both copies in one rack (fixed, never released)

**Found by** independent testing of the fix of [B1541](bug-1541-rack-out-of-reach-stops-all-commits.md).

**How it showed.** 150 s after the network was well, a commit had a block in one rack only, and that rack's loss lost the run.

**Cause.** A broken route was not tried again for five minutes.

**Fix.** The first snapshot after each commit takes no route for broken. Doing so for every snapshot let the simulator's seed 3000001791 commit nothing.

**Cost.** While a cut lasts, each commit waits some 10 s for it. One commit after the mending can still lie in one rack, if the snapshot before it was given up.

**Test.** `tests/known-issues/quiet/b1590_mended_route_keeps_commits_in_one_rack.py`, which goes by the clock and is run by hand.
