# B2748: A rank's memory grows in the soak (open)

**Found by** `make soak` on 40a6da01. Load stretched the run to 90 minutes, so the program used more names than usual. It was stopped at 84 restores and about 2,935 of 3,024 commits, and its checker never ran.

The checker's rule `flat` was applied to the gauges by hand, and fails twice. A rank's memory went from 12,420 to 17,508 KiB, and the shared journal from 8,668 to 12,276 KiB. At rest, a rank went from 13.4 to 21.3 MB.
All other gauges pass. The journal's growth is [B2031](bug-2031-journal-grows-with-each-name.md). The rank's has not been traced, and may have the same cause.
