# B667: The lease timer's signal overflowed a small signal stack

**How it showed.** `a_thawed_signal_handler_on_a_small_stack_does_not_append_its_line_again` waited in vain for the old rank to sleep or end, in every run of a build with full debug information and in none of another.
The rank had died of signal 11, and the kernel's log said "overflowed sigaltstack". A healthy rank whose write outlasted the lease in such a handler would have died too.

**The cause.** Since the last part of [B13](bug-013-thawed-writers.md)'s fix, the timer's signal also reaches a handler that changes a file on a stack of 12 KiB. Whether its frame fitted below ours depended on the build.

**The fix.** With less than 64 KiB of a signal stack left, a file operation runs on a stack that is mapped for it (`guest/src/stack.rs`). The signal stack is turned off meanwhile, or the kernel would put the next signal over the handler's frames.

**The test** is that one, which no longer allows the rank to die. Without the fix it fails only in a build with full debug information.

**The cost.** Eight more system calls for a file operation in such a handler.

**Found by** the test suite.
