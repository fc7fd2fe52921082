# B2420: A log of lost work that a commit is removing passes for damaged

**How it showed.** In 7 of 122 trial runs with busy children, a rank failed with "`.own` is not as this job wrote it", which cost a restore.

**Cause, by reading.** A long record has a link and a file. A commit removed the file between a rank's reading of the one and of the other.

**Fix.** Such an error is passed over if the work is older than the last commit and its logs have gone, which a commit removes first.

**Test.** None. The race was not reproduced, before the fix or after it.
