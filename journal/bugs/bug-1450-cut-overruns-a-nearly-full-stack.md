# B1450: A cut overran a nearly full stack (partly fixed)

**Found by** the work on [B1141](bug-1141-file-call-overruns-a-small-stack.md).

**How it showed.** With no failure. A coroutine worked on a stack of 1 KiB that lay above its field. A cut overwrote 153 cells, and the exit code was 0.

**Cause.** The kernel put the frame of our signal on whatever stack it found, about 4.5 KB with AVX-512. So did a trapped system call, a store that met a fence, and a batch system's notice.
A call through the C library took up to 5 KB for our own frames.

**Fix.** Each thread has a stack of ours, of 1 MiB of addresses (`guest/src/signal_stack.rs`).

- The kernel has that for the thread's signal stack, and all of our signals ask for it. The program's `sigaltstack` only sets variables.
- Before one of the program's handlers runs, its frame is moved to where the kernel would have put it.
- A system call moves to our stack too, unless it comes from the thread's ordinary stack and that has 16 KiB left. `makecontext` tells us of a coroutine that lives in a local variable.
- From such a stack, an MPI call does the channels' work on a stack from the pool. An `MPI_Allreduce` of 2 MiB took 6,064 bytes and now takes 2,912, where a plain run takes 2,584.
- If one of the program's signals interrupts us there, its handler keeps that stack and the thread gets another. So the handler may switch to another coroutine and come back much later.

- A handler that jumps away used to leave that stack behind: 2,000 jumps made 4,042 mappings of 46. It is now taken back when another call is interrupted that has come from the same address of the program's stack,
  since that call has overwritten the first one's return address (`guest/src/loans.rs`). The first 1,024 are spared, for coroutines that share a stack by copying it. A call from an ordinary stack runs no more instructions than before, and one that moves runs three more.

That replaced two other changes of stack: the one for fences, and the one that turned the program's signal stack off during a file call.

| Considered | Why not |
|---|---|
| Refuse `makecontext` on a stack under 32 KiB | It misses a large stack that is nearly full, and libraries that switch stacks themselves. |
| Give `makecontext` a larger stack of ours | A program that scans or copies its coroutines' stacks would go wrong in silence. |
| Use the program's signal stack if it has one | It may have 2 KiB, or may have been freed by a program that never gets a signal. |
| Move every call, also from the ordinary stack | A collector that stops threads in a handler scans from there to the stack's end. This was tried: such a handler that interrupts `sigsuspend` ends well today, and dies of signal 11 once the call has moved. |
| Take a lent stack back once the thread is seen outside it | A handler that has switched to another coroutine comes back to it, as in `preempted.c`. |
| Copy our live frames aside while a handler runs | A cancellation unwinds through them. |

**Cost.** Four instructions for each call from an ordinary stack, as many for each stay in the channels, and a copy of the signal frame for each trapped call. Each thread has two more mappings. None of that was timed.

**What is left.**

- A call still takes up to about 500 bytes of its caller's stack, and an MPI call about that much more than in a plain run. Open MPI's own code takes 3.6 KB for its first message to a peer over libfabric. The first timed wait and each `pthread_create` take up to 1.3 KB more.
- A program that switches stacks by its own assembly code, to a local variable on the thread's ordinary stack, still needs 5 KB there for a call. A cut needs nothing.
  Its stack pointer looks like that of any other function, so only moving every call would help, and that kills collectors.
- Jumps out of calls from more than 256 different addresses still leave stacks behind. After some 30,000 of those the process has no mappings left, and dies.
- Once `makecontext` has been given a local variable, calls from the frames above it move too. A handler that interrupts one and scans to the stack's end dies.
- A handler with `SA_ONSTACK` that interrupts a coroutine's call runs on our stack and not on the program's signal stack. `sigaltstack` tells it so.

**Moving only the file calls** was studied, and not built. In the release's code, the frames that lie outside the shield are many, of 300 to 1,100 bytes each, so no single one could be moved away.

| Way | What stands against it |
|---|---|
| Move them, and run a handler that interrupts one on the program's stack | Its context still has our stack pointer. A collector that scans from there misses objects, and a false pointer would break unwinding. |
| Move them, and hold handlers back | Right for regular files, whose calls no signal interrupts. An `open` or `write` of a pipe must let handlers run, and so has to go back to the program's stack for the wait. Our frames must then lie on another stack than the signal stack, and a jump out of the wait loses that. |

The second looks sound, but it changes the path of every file call.

**Tests.** `jumps_out_of_a_coroutines_calls_do_not_use_up_the_mappings`, `nothing_is_written_below_a_nearly_full_stack`, `a_handler_runs_on_the_stack_that_it_has_asked_for_and_may_switch_away`,
`an_mpi_call_takes_little_more_of_a_coroutines_stack_than_in_a_plain_run`, and `fixed/b1450_cut_overruns_a_nearly_full_stack.py` among the known issues.
