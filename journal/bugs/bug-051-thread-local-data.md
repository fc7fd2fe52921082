# B51: 2 MB of `threadprivate` data crashed every rank at its first snapshot

**How it showed.** Exit code 139, blamed on the program, with 2 MB under `ulimit -s unlimited` and 16 MB under the
default limit.

**Cause.** The C library takes a thread's thread-local variables out of its stack, and the keeper had the default stack.

**Fix.** The keeper's stack is 8 MiB, plus the thread-local variables of all that is loaded. They are added up at the
start: a first version asked the loader when it made the thread, which hung a forked child, and
`a_rank_that_stores_to_a_file_may_fork_while_it_loads_a_library` caught that.

**Test.** `thread_local_variables_may_be_large` in `process_habits.rs`.

**Cost.** None, beyond the keeper's own copy of those variables.

**Found by** the review of the ranks, at 493d1ef.
