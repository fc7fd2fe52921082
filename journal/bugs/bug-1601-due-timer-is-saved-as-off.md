# B1601: A `timerfd` that was just due was saved as switched off (fixed)

**Found by** the project's own tests. `a_timerfd_with_an_absolute_deadline_never_fires_early` hung once on an overloaded machine, and then passed about a hundred times there.

**How it showed.** A restored rank slept for ever.

**Cause.** A timer that is due, and whose interrupt has yet to come, reads like one that is off. The cut waited 0.2 ms for its tick, if it had no period.
On that machine a small program saw 111 of 1,500 ticks come later than that.

**Fix.** The timers are set so that the kernel's own state tells. One that fires once gets a period of 222 years, and one that is switched off gets a flag that means nothing alone.
The program is shown neither. A timer with a period, no such flag and no time left is due. The cut no longer waits.

**Not chosen.** A longer wait is still a guess. Notes of which timers have been read would race with the cut, and miss duplicated descriptors.

**Cost.** `timerfd_gettime` has a handler. The period and the flag show in `/proc/self/fdinfo`, and to an excluded program that inherits the timer.

**Test.** `a_timerfd_comes_back_on_if_it_was_due_and_off_if_it_was_spent`. It cannot make an interrupt late, and passed 17 times of 17 without the fix too.
So it shows only that the fix loses no timer, fires none that is off, and stays hidden.
