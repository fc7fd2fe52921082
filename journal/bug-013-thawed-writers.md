# B13: A thawed rank, or a thawed rollback, changed the restored job's files

**How it showed.** A process that was frozen between the check of its lease and its system call made that call when it thawed, although the job had been
restored meanwhile. A line was appended twice, a finished file was deleted, and a rollback cut a finished file in half. The job ended with 0.

**The cause.** The lease was checked before the call, and nothing stopped the call itself.

**The fix.** Whoever checks the lease also sets a timer for its end, on its own thread. The kernel delivers the signal before that thread runs another
instruction.

- In a rank or a child (`files/src/rank/lease.rs`, `image/src/threads/lease_timer.rs`) the timer is set for one file operation, with the journal's part of it, and
  the handler waits for a new lease. Nobody is killed, and a call that is merely slow finds the lease renewed. Putting every process under the timer that mappings
  have would have been shorter. But each child would get a second thread, and a rank would stop computing whenever the ledger is slow.
- The agent (`files/src/agent/lease_timer.rs`) cannot wait for ever, since the thread holds locks that the next restore needs. A rollback, the loading of a block's files,
  a patrol and a copy each run on a thread of their own. The handler waits two seconds for a renewal, and then gives that thread a seccomp filter under which
  every change fails. The node lives on, and at worst the restore begins again. Where the kernel has no such filters, the node ends.
- The agent was given its lease as a remaining time, so a freeze between two readings of the clock lengthened it. It now gets the end itself.

**The tests.** `tests/tests/stale_writers.rs` freezes a rank, a thread, a forked child, a shell, a child of `posix_spawn` and a rollback on the instruction of their
call. The agent's timer has unit tests.

**What it cost.** Two more system calls for each change of a file, and one POSIX timer for each thread that makes any. With the notes of B101, one of 200,000 writes
of 100 bytes took 4.5 µs of processor time instead of 3.1 (medians of three, in a development build on a busy machine).

**Left open.** A call that has entered the kernel is [B100](bug-100-returning-nfs-client.md). A thread goes on without the timer if the user has none left (`ulimit -i`, and for the agent `ulimit -u`), or while
it cannot take the signal: in a handler on a very small stack, or in a raw system call with AMX tiles in use.
`tests/known-issues/limits/b013_thawed_rank_has_no_timer.py` shows the first for a rank, and is expected to fail.
