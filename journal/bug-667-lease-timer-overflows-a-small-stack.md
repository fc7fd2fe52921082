# B667: The lease timer's signal can overflow a small signal stack (open)

**How it showed.** `a_thawed_signal_handler_on_a_small_stack_does_not_append_its_line_again` waited in vain for the old rank to sleep or end, in every run of one build and in none of another.
The rank had died of signal 11, and the kernel's log said "overflowed sigaltstack".

**Cause.** Since the last part of [B13](bug-013-thawed-writers.md)'s fix, the timer's signal also reaches a handler that changes a file on a stack of 12 KiB. Whether its frame fits there depends on the build.
The test allows the old rank to end, but did not take it for ended while its frozen agent had not reaped it.

**What was done.** That one test now knows a zombie for ended. It compares the files as before.

**Left open.** A rank that is given up loses nothing by dying. But a healthy one whose write outlasts the lease of 3 s in such a handler dies too, which costs a restore. That is less bad than the doubled line
that the timer prevents, so the fix stays. No test shows the crash.
