# B1046: A file call overflowed the stack of a small thread

**How it showed.** Ranks of `all_ranks_may_append_to_one_log` died of signal 11 in redone work. The restore hid that, so the test passed. With core files on, two runs of six left one.

**Cause.** The C library gives its `aio_write` threads about 23 KiB of stack. In the debug build, an append to a file that is being made again took all of it. Whether the release build does was not tried.

**Fix.** A thread's first file call looks for a guard page within 64 KiB. If there is one, its file calls use the spare stack that small signal stacks already got.
Making frames smaller would have lasted until the next change. A stack that the program has supplied itself, with no guard page, is not recognised.

**Test.** `work_that_needs_more_than_a_small_threads_stack_gets_another`.
