# Leaving scratch memory out

**Problem.** A snapshot falls at any instruction. Memory that is simply marked "scratch" would come back as zeros in the
middle of the sum that is using it: a wrong answer, and only after a failure. The hint has to say *when* the contents
are dead, and a mistake in it must not be silent.

**Options.** Only the last was built.

1. *Discard at the call* (`MADV_DONTNEED`). No state, and the same bits with and without failures. But every later use
   pays a page fault for each page, snapshot or no snapshot.
2. *Dead until next written* (`MADV_FREE`). One call, and safe against `free`. But only reclaiming the pages tells which
   are still dead, and that walk would fall in the pause.
3. *A list of ranges, between two calls.* Free. A program that frees the memory before the second call has `malloc` hand
   it out again, and loses live data at the next restore.
4. **The same, with the pages inaccessible meanwhile.** That mistake, and any other, is a crash in the first run. A range
   that has been unmapped and mapped again can be told by its being readable. `MADV_WIPEONFORK` keeps the pages from the
   clone, and the kernel refuses it for shared and file-backed memory, which is just the check that was needed.

The price is two walks over the page table: 47-50 ms for 1 GB of small pages, where writing it took 210-225 ms (four
rounds, on a busy machine). For 1 MB it is 24-134 µs.

**Finding the library.** Weak symbols were the plan, but the linker settles those to null in a program that is not
position-independent, and stable Rust has none. `dlsym` works for C, Fortran and Rust alike.

**"Snapshot now" does not wait.** Waiting for the cut would let a program have it fall just where its scratch memory is
dead. But it would hold the program for as long as the slowest rank takes to prepare, which P7 forbids.
