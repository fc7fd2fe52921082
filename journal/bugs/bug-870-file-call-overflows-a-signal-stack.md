# B870: A file call overflowed a signal stack of 8 KiB

**How it showed.** With no failure: a handler on a stack of the classic `SIGSTKSZ` created, renamed or looked at a file. That took up to 12 KiB where a plain run takes 3, and overwrote the array below. The job ended with 0 and a wrong sum.

**Cause.** Since [B667](bug-667-lease-timer-overflows-a-small-stack.md) a file operation moves to a spare stack, but the noting of reads, looks and new names lies outside the operation.

**Fix.** That moves to the spare stack too. No call that was measured now takes more than 4 KiB beyond the kernel's frame, in redone work either. A stack with less than that to spare still overflows.

**Test.** `a_file_call_fits_the_classic_signal_stack` in `process_habits.rs` paints the stack and measures 22 calls, before and after a restore.

**Cost.** In such a handler, eight more system calls for each of up to four parts of a call.

**Found by** an independent tester.
