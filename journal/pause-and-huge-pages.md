# Keeping the pause short for large ranks

**Problem.** The pause is one `clone`, which copies a page-table entry for every 4 KiB. The prototype had measured
20-56 ms at 2 GB, so I expected room to spare under 100 ms. On a busy machine there was none.

**Measure.** One process that rewrites all its memory every 0.2 s per GB, on a 32-core VM shared with builds (load
20-35). The pause is from the first signal to the thaw.

| Pause, ms: median (worst) | 256 MB | 2 GB | 8 GB |
|---|---|---|---|
| Plain clone | 15 (16) | 65-78 (73-109), three runs | 260 (272) |
| `glibc.malloc.hugetlb=1` | | 43 (96) | |
| `MADV_COLLAPSE` of all but 768 MB before each cut | as plain | 26 (31) | 39 (39), two cuts |

The tunable does not last: the first write after a snapshot splits each huge page. Collapsing before every cut does.
It takes 1.8-5.2 s at 2 GB and 12-27 s at 8 GB, during which the program runs. At 2 GB the program lost 1.0-1.5 s a
snapshot with it and 1.3-1.5 s without, nearly all to copy-on-write faults, so it costs nothing that I could see.

Under `cutline run`, two ranks of 2 GB at a load of 60 were paused for 24 ms at their first snapshot. By their own
clocks no sweep over memory had more than 42 ms of gaps.

**Chosen:** collapse, but only the excess over 768 MB, and only stretches that are nearly full, so that small ranks
pay nothing and sparse ones do not swell. It gives up after 30 s. My first limit was 15 s, and at a load of 90 an
8 GB process ran into it every time, with pauses of 297 ms (1.6 s at worst). A starved machine still misses the bar.

**Restore**, from another process's memory through a pipe, until all threads exist:

| | 256 MB | 2 GB | 8 GB |
|---|---|---|---|
| Pipe of 64 KiB | 0.6-0.7 s | 4.7-7.7 s | |
| Pipe of 1 MiB | | 1.9-2.6 s | 7.3-9.4 s |
| 1 MiB, into huge pages | | 2.7-4.7 s | |

So pipes grow once an image passes 32 MB; always growing them would use up a user's allowance of 64 MB on a node
with many ranks. `vmsplice` was not tried: the writer releases pages as it goes, and on older kernels the program
could then overwrite a page that the pipe still holds.

Later, `vmsplice` was used after all, with the release put off until the pipe has been read, and everything is packed after
each snapshot: see [racing-the-program.md](racing-the-program.md).
