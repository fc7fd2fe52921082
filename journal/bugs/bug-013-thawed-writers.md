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

**The tests.** `tests/tests/files/stale_writers.rs` freezes a rank, a thread, a forked child, a shell, a child of `posix_spawn` and a rollback on the instruction of their
call. The agent's timer has unit tests.

**What it cost.** Two more system calls for each change of a file, and one POSIX timer for each thread that makes any. With the notes of B101, one of 200,000 writes
of 100 bytes took 4.5 µs of processor time instead of 3.1 (medians of three, in a development build on a busy machine).

**What was left at first.** A thread went on without its timer, and a thawed rank appended its line twice, in these cases. The rule now is: no timer, no change.

| The thread | Now |
|---|---|
| Could get none, because `ulimit -i` was used up | A rank's first thread takes its timer before `main`. Any other waits with a warning, and after a minute the run stops with its commit intact. A limit that is too low from the start is refused. |
| Was the agent's, which could get no timer or no thread (`ulimit -u`) | It waits two seconds. Then the work fails, naming both limits, and the restore begins again. |
| Had the signal blocked: in a handler on a very small stack, or in a raw system call with AMX tiles in use | It is unblocked for the length of the change. That is one more system call. If the timer then fires on a stack with no room for it, the rank is killed. |
| Was the keeper of a rank that is being restored, where a timer could have taken the number of one of the program's | It takes the first number, which the timer from before `main` keeps from the program. |

`a_thread_that_can_get_no_timer_waits_for_one_and_names_the_limit`, `a_thawed_signal_handler_on_a_small_stack_does_not_append_its_line_again` and the
agent's `no_work_is_done_without_a_timer_or_a_thread` show the first three. AMX tiles and the keeper have no test of their own.

A call that has entered the kernel is [B100](bug-100-returning-nfs-client.md).

**Found by** the review of the rollback beside other programs, at 493d1ef.
