# B124: Some short copies are not named, and some settled files are not listed again (open)

**How it shows.** With seed 28232 of the check of the promises, a script took files that a power cut had left short, before the resume. They were made again whole, and no warning named them. With seeds 28119 and 28207, on own disks, a settled file that had been taken came back with a restore, and was not listed at the end. No data was lost.

**The cause.** It has not been traced. The second may come of the folding of lists for [B94](bug-094-growth.md).

**Not fixed. What is left to try:** Reproduce them. They have no test yet.
