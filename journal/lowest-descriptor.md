# Giving `close(0); open()` the number 0

A test that redirects a stream in this way failed once under load. A program that does it in a tight loop, with a snapshot
every 100 ms, got a wrong number within about a second in four runs of four. Our threads open files and accept sockets in the
rank's descriptor table, and each of those has the lowest free number until it is moved or closed.

| Option | Why not |
|---|---|
| Make our descriptors land high | The kernel has no such `open`, `accept` or `recvmsg`. |
| A lock around every descriptor that we make | There are dozens of places, some inside libraries, and one forgotten place brings the bug back. |
| Leave a placeholder in a closed stream | `pipe` and `socket` would no longer get the number, and the program could see that it is open. |

So the program's side repairs it, in `intercept/src/redirection.rs`. A thread that has closed 0, 1 or 2 and then gets a higher
number waits until the stream is free, and has its descriptor moved there. `dup2` waits too, because it would replace ours. Only these three numbers have a meaning that programs
rely on. `pipe` and `socket` are not covered. That only these numbers matter was a wrong guess: see [B1029](bugs/1029-program-closes-our-descriptor.md).
