# B19: What a SIGABRT handler wrote survived the rollback

**How it showed.** A handler that appended to a file and returned had its line twice after a loss.

**Cause.** `SIGABRT` was never deferred, so its handler could run behind a shield, where every call is taken for cutline's own.

**Fix.** Only `abort` and real faults cannot wait, so any other `SIGABRT` now does. For those that cannot, the thread is marked while the handler runs, and its
first change to a file is refused before it is made: the interrupted code may hold the journal's locks. Ending the rank whenever such a handler runs would
have hidden the backtrace that gfortran prints for a bad MPI buffer, and ending it when the handler returns would miss `longjmp`.

**Tests.** `what_a_handler_writes_for_a_sigabrt_that_can_wait_is_rolled_back` and `a_handler_that_interrupts_a_file_call_and_changes_a_file_is_refused`, in `system_calls.rs`.

**Cost.** A crash inside an MPI call whose handler writes a report to a file ends the job with 2.

**Found by** the review of the rollback beside other programs, at 493d1ef.
