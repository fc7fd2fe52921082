# Showing where the ranks are

## The problem
When a run hangs, the first question is who is where. `gdb` showed `??` for every frame of a rank that waited.

The first guess was the restorer, which maps nameless copies. That was wrong: gdb goes by the loader's list, which the image
keeps. The list named our own library `/proc/self/fd/1004`, which gdb took for a descriptor of its own, and every wait has a frame in
that library. The rank now writes its process id there, at its start and after each restore.

## Options for `cutline stack`
| | Why not |
|---|---|
| Run `gdb` or `eu-stack` on each node | Often not installed there. `eu-stack` goes by `/proc/PID/maps`, which names no files after a restore |
| Have the checkpointer park the thread | A thread in our own code parks only when it comes out, so a hung file call would never show |
| `ptrace` from the agent | The agent is the ranks' parent, and without pidfds would take the stop for an exit. A panic over odd debug information would cost a node |
| **`ptrace` from a short-lived child of the agent** | Chosen. `PR_SET_PTRACER` admits it under Yama, which was not tried on such a kernel |

None of the others was built. Unwind tables come from the rank's memory, and names from files that begin with the loaded bytes.

The stubs that lead system calls to our table have no unwind tables, and a busy rank is often caught in one. So a walk that does not reach the
outermost frame is repeated a few times. Single-stepping out would leak the trap flag through a `pushfq`.

A stop interrupts calls as a cut does, and the same code repeats them. A thread that sleeps in a write is not stopped, since it would return a short count.
