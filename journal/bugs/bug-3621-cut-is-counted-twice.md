# B3621: `pause_ms_max` counted a cut twice for a thread in a file call (fixed)

**Found by** timing a rank that writes to many open files.

**How it showed.** It said 633 ms for a pause of 324 ms.

**Cause.** The figure adds the cut to the delays of file calls, and a call that waits for the cut had its whole length among those.

**Fix.** The clock of the delays stands still for the length of a cut.

**Test.** `delays_add_up_once_each_and_without_the_programs_own_calls_or_the_cut`.
