# B1748: After one `system()`, a deadlock was not proved, and replaced the commit

**Found by** independent testing of the core.

**How it showed.** A passing deadlock was committed, and every resume went back into it.

**Cause.** A stop, or a signal with no handler, wakes the MPI's own thread in `poll`. The kernel resumes that as `restart_syscall`, which the look at other threads did not know.

**Fix.** Such a thread counts as polling if its `wchan` says so. The number alone would not do, since a timed sleep has it too. A kernel that hides `wchan` gives no proof, as before.

**Cost.** None.

**Test.** `a_deadlock_is_proved_in_a_rank_that_has_been_stopped_and_continued` in `stalls.rs`.
