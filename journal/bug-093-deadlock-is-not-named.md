# B93: A deadlock is not named (open)

**How it shows.** If all ranks wait for messages that nobody will send, snapshots go on committing, and nothing is said.

**The cause.** Nothing looks whether every rank is waiting while no message is in flight.

**Not fixed. What is left to try:** Warn when that holds through several snapshots.
