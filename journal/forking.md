# What a forked child inherits

Once, in a whole run of the tests under load, `files/children` stopped at a plain `fork`, and its rank never cut again. The guess was
a lock that another thread had held at the fork. A program that does nothing but fork, under a snapshot every 10 ms, showed in a
debugger that this was one of four faults. Either of the first two fits that hang.

| Fault | Seen |
|---|---|
| The keeper held the list of our descriptors, and the child needed it for `closefrom`. | 2 of 7 runs of some five seconds |
| The keeper asked the thread to park while it was in our `fork`. The child inherited the request and the open lot, and parked for good. | 4 of 4, once the forks came at uneven times |
| Another thread held the table of timers. | At once |
| We held our locks *around* the C library's `fork`, which runs the program's handlers and takes the locks of stdio and `malloc`. A thread that held one of those and wrote to a file waited for us, and we for it. | At once |

The last was worse than a hang: the handlers ran behind our shield, so what they wrote was not journalled. And `forkpty` and `daemon`
went past us altogether.

## The options
- **Register our own handlers with `pthread_atfork`.** Those of libraries that start before ours would still run inside them, and
  so would the locks of stdio and `malloc`.
- **Hold nothing, and let the child start afresh.** It needs what the parent knew: which descriptors are ours, which inode numbers
  are shown, and a heap that old blocks can be freed to.
- **Take over `_Fork`**, the step that makes the system call. Chosen. Our locks are then the innermost. It costs a dozen lines that do
  what `_Fork` did, and one rule: nothing that holds a lock of ours may call `malloc`. Listing a folder did, through `opendir`, and
  could as well have met a parked thread there.

## Every lock in the library
| Lock | In a child |
|---|---|
| The journal's state, scratch memory, timers' clocks, our descriptors, our heap | Held across the call, in this order |
| The fences' two | Never taken: all fences are down before a fork, and none goes up while the thread has its shield up |
| The parking lot, the table of thread ids | Never taken: each knows which process it is for |
| Channels and MPI | A child that calls MPI is refused |

A child of `vfork` shares its parent's locks and waits for them as a thread does. A rank's signal handlers run only when no lock of ours is held.
Those of a program that a rank has *started* are not put off, so one that interrupts our code writes unjournalled, and may hang if it calls `exec`.

## Children that slipped away
A program that starts children in every other way then failed at its first restore. `posix_spawn` closes a range of descriptors by a system call of its
own, and took the journal's with it. The child took itself for no part of a job, so what it wrote was never undone. Where the rank had written to the same file
the restore stopped, blaming an outsider; otherwise nothing noticed. Reopening the journal through `/proc` would not have brought back the agent's socket. So that
action is rewritten as it is added, and `exec` checks that both descriptors are there. `fexecve` and `execveat` had also gone past us.
