# B2744: A job that is alone stops at its own file after a second power cut (fixed)

**Found by** independent testing with random file calls and faults.

**Cause.** After a power cut an open input must keep its size, since the notes of its end may be lost. That bound is part of the rank's image. It was dropped at the first read after the job's own write, or at the next
commit, which comes after the cut. The lists of outputs excused the stale bound, unless the job had removed the file just after the cut, so that no list had it.

**Fix.** The process drops the bound when it writes to the file.

**Test.** `fixed/b2744_own_growth_is_forbidden_after_two_power_cuts.py` gave the tester's message in 2 runs of 2 without the fix. A first form, which removed the file only after the commit, held.
