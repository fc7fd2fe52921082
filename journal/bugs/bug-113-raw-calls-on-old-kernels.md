# B113: Before Linux 5.11, writes that bypassed the C library were not rolled back

**How it showed.** With `CUTLINE_NO_SYSCALL_DISPATCH=1`, inline assembly appended to a file unseen, and the job ended with 0.

**Cause.** Such a kernel cannot trap those calls. The check at each cut, for a descriptor that has moved by itself, finds only some of them.

**Fix.** There, the program and its libraries are searched for `syscall` instructions, and refused unless each call needs nothing of cutline. The loader
calls an empty function for debuggers after it has mapped a library and before it runs any of it. We overwrite that, so `dlopen` is covered too. A seccomp filter
was no choice, since it outlives `exec`, where our code has another address. A rank that began with the trap has not been searched, so it refuses to be
restored on a kernel without it.

**Tests.** `without_syscall_user_dispatch_code_that_makes_its_own_calls_is_refused_before_it_runs` and the two after it, in `system_calls.rs`.

**Cost.** Those refusals, and the search at the start of each process, on old kernels only.

**Generated code** is searched too (`intercept/generated_code.rs`). Memory is searched when it becomes executable, so code that is written first is refused before it runs. Memory that
stays writable, or is shared, is searched again before each cut, before it is unmapped, and before the process ends or starts another program. The job then stops with 2 instead of ending with 0.
No table says where such code begins. So a call counts if it follows the loading of its number, and all around it decodes; threads' stacks are left out. The test is
`without_syscall_user_dispatch_generated_code_that_makes_calls_is_refused`.

**Left open.** Code in memory that is both writable and executable can be written, run and overwritten between two searches (`limits/b113_generated_code_is_overwritten.py`).
A call that lies within 256 bytes of data, or whose number is computed, can be missed: without those conditions an array of numbers in executable memory would be refused.
Only the kernel can see every call. A seccomp filter for those addresses would outlive `exec`, and kill a child whose loader came to lie there, as it may without address randomisation.
The older check at each cut stays.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them listed it as a bug.

**Since then.** The searches of generated code gave way to [a refusal of executable memory](../stated-identity-and-seals.md), which spared stacks and the C library. Those are closed too, by the processor: no memory is both writable and executable.

- The C library cannot be made writable. Its exception was for MPI libraries' memory hooks, which cutline turns off anyway.
- Stacks lose the right to execute, at the start and after each `dlopen`. A jump there faults, and `trampolines.rs` carries out the compiler's trampoline, which only loads constants and jumps. Any other code is refused.
- Before Linux 5.8 a program with an executable stack gets `READ_IMPLIES_EXEC`, so its heap was executable too. That flag is cleared. No such kernel was at hand, so this is untested.

A seccomp filter by instruction pointer lost. It outlives `exec`, where a child's libraries can lie at those addresses, a stack can grow out of its range, and it would have missed that heap.
The cost is a signal for each call through a trampoline, on old kernels only; it was not timed. The tests are `without_syscall_user_dispatch_generated_code_is_refused_before_it_runs` and `without_syscall_user_dispatch_fortran_may_pass_nested_procedures`.
