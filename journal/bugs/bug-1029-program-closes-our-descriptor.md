# B1029: A program closes or replaces a descriptor of the checkpointer's (fixed)

**Found by** the tests of [work that did not land](../work-that-did-not-land.md), from which this fix comes. It was met again when a test of `job.sbatch` failed once (B1420): in a debug build the rank aborts.

**How it showed.** With no fault, `x=$(echo b | cat)` in a bash wrapper gave a wrong value twice in 30 s of snapshots every 200 ms, and `exec 3>file` failed.

**Cause.** What the checkpointer opens for a moment has the [lowest free number](../lowest-descriptor.md). bash closes each pipe twice, and probes a number before `dup2`. So it closed ours, and we then closed its next one.

**Fix.** Before `close`, `close_range`, `dup`, `dup2`, `dup3` and `fcntl`, the program's thread proves whose the number is. It is the program's if a call has given it to the program, if it lacks `FD_CLOEXEC`,
or if it is open while our threads rest between two rounds. Otherwise the thread waits until one of these holds or the number is free, and a free one gives `EBADF` without a call.
A `dup2` onto a free number first takes it with an `eventfd`, since closing a surplus copy of the program's file would drop its locks. This replaces a wait that gave up after five seconds.

| Considered, and not built | Why not |
|---|---|
| A table of descriptors for the checkpointer alone | It shares the channels' sockets with the program's threads, and surveys the program's files. |
| A lock that the checkpointer holds for each round | Every `close` would wait for a round, which can include a sync. |
| A complete list of the program's descriptors | One forgotten call would make a `close` do nothing. With the proof, it costs a wait. |

**Cost.** A `getpid` for each descriptor that the program is given, and an `fcntl` when it names one that is not known to be its own. It was not timed.

**What is left.** A file call of the program's may itself open descriptors for a moment, as the C library's functions do. Another thread that closes a free number just then can hit one.

**Test.** `a_free_descriptor_number_stays_free_while_snapshots_are_taken`.
