# B1880: Of two slow holders, a restore may take the far slower (fixed)

**Found by** the simulator's check of liveness, in 4 of 50,000 seeds, once [B1692](bug-1692-restore-waits-for-a-poor-holder.md) was fixed. It was not shown on real processes.

**How it showed.** One holder had a slow processor, and the other a link of 0.1 MB/s. The restore fetched from the second for over ten minutes.

**Cause.** A source was only either slow or well.

**Fix.** Slow sources are ordered by the measured limits of their disks and links. A copy is ordered anew if another is eight times as quick.

**Cost.** What had come from the slower one may be fetched again.

**Test.** `a_restore_fetches_from_the_less_slow_of_two_slow_holders`.
