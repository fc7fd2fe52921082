# Shared mappings without a long pause

**Problem.** A clone does not freeze a shared mapping, and nothing tells when a store to one happens. So all of it
was copied at every cut: 0.4-1.2 s for 256 MB of a file, and as long as a copy takes for anonymous memory.

**Options.**

| | What breaks |
|---|---|
| Map it privately at the cut, and fold the changes back later | Until then the file lacks the stores. A rank that is told by a message to read it gets old bytes, silently. |
| `userfaultfd` | Cannot hold a write to an ordinary file, and without root it fails system calls just as the next row does. |
| Make it read-only, and copy each part before it is written | A system call that writes there fails with `EFAULT`; a thread that blocks `SIGSEGV` dies; the program may want that signal. |

Only the last was built, since its troubles lie within one process and can each be dealt with (`guest/src/fence`,
`image/src/continuity/faults.rs`). It also keeps the journal's one rule: a record comes before its change. The first 2 MiB
are still copied in the pause, so that most programs never have their signal masks touched.

**Measured** with two ranks that rewrite the whole mapping without rest, on a busy machine and a shared disk:

| The cut, ms | 256 MB file | 1 GB file | 256 MB anonymous | 1 GB anonymous |
|---|---|---|---|---|
| Copying | 400-1200 | | | |
| `mprotect` | 3-5 | 8-21 | 16 | 41-78 |
| Page tables moved aside first | | 3-4 | | 5 |

I had expected `mprotect` to be nearly free. It visits every page, so the pause still grew. `mremap` with
`MREMAP_DONTUNMAP` moves whole page tables, and leaves nothing to visit.

With panels of 1 MiB the program then saw up to ten gaps of 10-23 ms in one snapshot, waiting behind the keeper and the other
rank for the log. Panels of 256 KiB, and a keeper that gives way, cut that down. It is not gone: by its own clock a rank with
the 1 GB file had no gap in one snapshot, one of 12 ms in the next, and some 140 ms of them in the third, while the log and the
mapping were both being written back. With anonymous memory it had none.

## A rank that has been given up

It went on storing to its mappings after the rollback, and the job ended with 0 and a wrong file. Having the keeper park the program when
the lease lapses cures a host that is cut off, but not one that is thawed: the program's threads wake as soon as the keeper does. A timer that
kills the process is exact, but would kill a healthy rank whose keeper waits for a disk. So each thread has a timer whose handler looks at the
lease and waits (`image/src/threads/curfew.rs`); firing needlessly costs microseconds. The test failed before the change.

That left whoever the keeper had not yet listed: a thread in its first tenth of a second, every thread just after the first mapping or a restore, and
children. Now a thread sets its own timer as it begins. Wrapping `pthread_create` would miss `thrd_create` and the C library's helpers, so the hook is
`__ctype_init`, which it calls on every new thread and which one line replaces. A child has no keeper. A timer that its handler sets again would need
none, but would interrupt the child's calls once in every lease, and one that stops the process loses its signal to the `SIGCONT` of a thaw. So a child that
stores gets a thread. The three tests failed before. Starting that thread first asked the loader for a symbol, which killed a child that
was forked in the middle of another thread's `dlopen`.

## Private mappings

They were known only by the names in the memory map, and put back by name. So a write by another name went unnoticed at a cut, and a mapping whose
name was gone came back as a copy, which showed no later write. Even with the name, a page that another rank wrote between the two cuts looked like one
that the program had written, and was frozen.

Stopping whenever the job writes to a file that has been replaced by a copy was the first idea. But a file without a name has no identity on the next
machine. Telling the job's writes from a stranger's by their times was the second, and needs clocks to agree. Instead a private mapping is now followed
as a shared one is, by a descriptor, which brings other names, renames and deleted files along for nothing; and the clone notes which pages are the
program's own. The price is a descriptor for each mapped file, and that a deleted file which is still mapped is saved twice.
