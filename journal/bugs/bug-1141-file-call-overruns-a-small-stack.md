# B1141: A file call overran a small stack (fixed)

**Found by** independent testing of the rank.

**How it showed.** With no failure. A coroutine with 16 KiB of stack wrote a file and renamed it. That took 17 KB, and overwrote the array below: a wrong sum, with exit code 0.

**Cause.** File work changed stacks only when it began on a *signal* stack ([B667](bug-667-lease-timer-overflows-a-small-stack.md), [B870](bug-870-file-call-overflows-a-signal-stack.md)).

**Fix.** It always does. The stacks come from a pool, so a thread that ends leaves none behind. The change of stacks has unwinding tables, for `cutline stack`.

**What failed on the way.** Work that never landed looked for a guard page within 64 KiB (its B1046), which a coroutine does not have.
Moving the whole call, its waits included, was given up on paper: a handler can jump or switch away from a wait, and a cancellation unwinds it.

**Cost.** Two atomic exchanges for each part of a call, and 1 MiB of addresses for each thread that is in a file call at one time. It was not timed.

**Test.** `a_file_call_fits_a_coroutines_small_stack` paints the stack and measures 22 calls, before and after a restore. None may take more than 4,864 bytes.

What a call and a cut still took of the stack after that is [B1450](bug-1450-cut-overruns-a-nearly-full-stack.md), whose fix moves a coroutine's whole call after all.
