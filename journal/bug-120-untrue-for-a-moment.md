# B120: `verify` and the events can say something untrue for a moment (open)

**How it shows.** Each was seen once by the check of the promises. `verify` returned 65 for a healthy job while its nodes were joining after a suspension (seed 28011). A coordinator that had been replaced because its disk hung announced its old snapshot as started when the disk came back (seed 28103). Both results were right.

**The cause.** It has not been traced.

**Not fixed. What is left to try:** Reproduce them. They have no test yet.
