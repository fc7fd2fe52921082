# Stopping threads that do not want to be stopped

**Problem.** A cut needs every thread in a signal handler. In the prototype, a thread that blocked all signals
hung the snapshot, `poll` returned `EINTR`, and a restarted timeout began again from the top.

**The signal.** We began with real-time signal 55, meaning to wrap every call that takes a mask. That cannot reach
glibc's own helper threads (timers, AIO), which block signals with raw system calls. They all leave signal 33 open,
since `setuid` must reach every thread, and glibc already stops programs from blocking or handling it. So we share
33: ours is queued as `SI_QUEUE`, and `SI_TKILL` is passed on to glibc. No mask function is wrapped, except that
the waits strip it from masks made with `memset`.

**`EINTR`.** The prototype read the call's number from the instruction before it and rewound. That loses the time
left, so a 700 ms `poll` would never end with a cut every 300 ms. The ten calls concerned are detoured instead, and
go again unless one of the program's handlers has run. Counting those needs a trampoline around the handlers, which
also defers them while a shield is up. With deferral switched off, the `handler_writes` test fails.

**Thread ids.** glibc writes its cached id into locks, so the old id must stay, and is translated on its way to the
kernel. The kernel may then give a new thread an id that an old one still uses, which would let it into the old
one's recursive locks; such a thread takes an alias. Tried by hand in a pid namespace with the next pid forced to
within 8 of the first life's: five programs, 36 restores each, all right. No committed test forces this.

**Wrong guesses.**
- I read a condition variable's clock at the offset that I remembered for glibc 2.36. In Debian's 2.36 the flag is not
  there, and monotonic waits returned at once. It is now found by making a sample.
- The writer crashed at its very end: dropping a descriptor called into libc, whose thread-local storage the writer
  had just released. It now makes raw calls only.

**Measured.** Twelve of the programs in `tests/programs/process`, 600 cuts and 300 restores each, on a 32-core VM at
a load of 60-120: all right. Median pause 0.8-1.8 ms (4.1 with 2 MB of shared memory); worst 94 ms, for the program
that starts threads without a break, and 48 ms otherwise. A restore takes 7-9 ms at best.
