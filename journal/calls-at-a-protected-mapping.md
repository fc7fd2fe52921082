# A system call is not repeated once it has had its effect

**The problem.** A cut write-protects large shared mappings. The kernel answers a write there with `EFAULT`, and we made every such call again, on the
assumption that it had done nothing. That holds for `getcwd`. But `sigprocmask` and `setitimer` had changed their state, so the second call returned
the new value as the old one; `recvmmsg` had lost its datagram, and `waitid` its child.

**The options.**
1. *Open the outputs before the call,* as was done for `read`. That is not enough: a thread that is blocked in `read` on an `eventfd`, or is between the check
   and the call, is parked by the cut and then goes on into a protection that was not there before.
2. *Give the kernel private memory, and copy.* Exact for small results, but not for a buffer of any size.
3. *Open a page at every argument.* Unused registers hold leftovers, and one that points into the mapping would deadlock the code that is saving it.
4. *Option 1, and again after each cut.* Each thread keeps its call in progress, and opens that call's outputs before it leaves the handler in which it was parked.

Option 4 is built, from one table in `guest/src/fence/outputs.rs`, which also takes those calls off the assembly fast path. The call is kept by value,
because a handler may leave it by `longjmp`. `sigprocmask` uses option 2, since our own signal handlers make that call while the lock on the protections may be held.

**A wrong guess.** The first test blocked in a datagram socket, which a snapshot refuses. An `eventfd` loses its count in the same way.

**Left.** Stacks in such a mapping, the alternate signal stack included, are a documented limit: the kernel writes there with no call.

**A bug that this brought.** The clone hands its pages over with `vmsplice`, which is in the table, and it lets go of its own thread-local storage as it goes. In about one image of a hundred, on a loaded machine, it
died of `SIGSEGV` while noting that call. The image crate's own calls now skip the note.
