# B113: Before Linux 5.11, writes that bypassed the C library were not rolled back

**How it showed.** With `CUTLINE_NO_SYSCALL_DISPATCH=1`, inline assembly appended to a file unseen, and the job ended with 0.

**Cause.** Such a kernel cannot trap those calls. The check at each cut, for a descriptor that has moved by itself, finds only some of them.

**Fix.** There, the program and its libraries are searched for `syscall` instructions, and refused unless each call needs nothing of cutline. The loader
calls an empty function for debuggers after it has mapped a library and before it runs any of it. We overwrite that, so `dlopen` is covered too. A seccomp filter
was no choice, since it outlives `exec`, where our code has another address. A rank that began with the trap has not been searched, so it refuses to be
restored on a kernel without it.

**Tests.** `without_syscall_user_dispatch_code_that_makes_its_own_calls_is_refused_before_it_runs` and the two after it, in `system_calls.rs`.

**Cost.** Those refusals, and the search at the start of each process, on old kernels only.

**Left open.** Code that is generated at run time is not searched. The older check at each cut stays for that.
