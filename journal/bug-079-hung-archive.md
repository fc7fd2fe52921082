# B79: A hung or locked archive stops output, archiving and the end (open)

**How it shows.** With an archive that does not answer, or whose lock a frozen node holds, lines are no longer printed and the command does not end.

**The cause.** Printing, archiving and the ending all wait for the archive without a deadline.

**Not fixed. What is left to try:** Give each of those waits a deadline, and a lock that a frozen node cannot keep.
