# B2002: A write of memory that is left out fails, and does not crash (fixed)

**Found by** independent testing of the rank's runtime and MPI.

**How it shows.** By its own mistake, a program gives `fwrite` an array that is under `cutline_leave_out`, and ignores the result. The file is short, and the exit code is 0. 882756b8 has it too.

**Cause.** Such pages are only made inaccessible. The kernel's own use of them gives `EFAULT`, and no signal.

**Fix.** The job ends with 2 and names the call (`intercept/src/left_out.rs`). That happens if a call fails with `EFAULT` and one of its arguments points to such memory or to the page before it.
It also happens if a transfer fails or is short, and one of its buffers meets such memory. A buffer that only ends there gives a short count and no error, which was the case above.

**Not chosen.** Checking before every call would take the list's lock each time. As it is, a program that never leaves memory out pays one load for each call.

**Left as it is.** A call that only follows a pointer inside a structure to such memory, as `execve` does with its arguments, still fails with `EFAULT`. So does `sendmmsg`.

**Tests.** `a_system_call_on_memory_that_is_left_out_ends_the_job`, and `fixed/b2002_write_of_left_out_memory_is_lost.py` among the known issues.
