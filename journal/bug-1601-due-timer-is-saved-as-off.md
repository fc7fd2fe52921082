# B1601: A `timerfd` that is just due is saved as switched off (open)

**Found by** the project's own tests. `a_timerfd_with_an_absolute_deadline_never_fires_early` hung once on an overloaded machine, and then passed about a hundred times there.

**How it shows.** A restored rank sleeps for ever.

**Cause, by reading.** A timer that is due, and whose interrupt has yet to come, reads like one that is off. The cut waits 0.2 ms for its tick, if it has no period.
On that machine a small program saw 111 of 1,500 ticks come later than that. The hung rank itself was not looked at.

**Thought through, and not built.** A longer wait adds to the pause for every timer that is really off, and is still a guess. The library could know which timers have been set and not yet read.
