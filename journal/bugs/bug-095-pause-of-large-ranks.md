# B95: The pause is over 100 ms for large ranks on busy cores, and is reported as less (open)

**How it showed.** At 493d1ef, twelve snapshots of `cutline bench cost -n 8 --nodes 2 --state 2G` on a quiet machine paused for 25, 60, 62, 62, 81, 98, 154, 154, 250, 1,614, 1,737 and 3,645 ms.
Just before this fix, a fresh virtual machine gave 1,485 and 641 ms, in 107 and 45 gaps, while `pause_ms_max` said 20 and 11. The pace in the worst 200 ms was 4% and 3%.

**The cause.** The cut itself takes 10 to 20 ms. The rest was this, measured for each 2 MiB, which the program rewrites in 1 ms:

| | ms |
|---|---|
| A huge page that the virtual machine has used lately | 0.07 to 0.17 |
| One that it has never used, or has given back to its host (*cold*). The kernel clears it in one go | 4.8 to 6.4, and 10 or more for one in a hundred |
| The program's own 512 copy-on-write faults, on memory that is not cold | 1.3 to 1.4 |
| One plain copy | 0.1 to 0.2 |

Packing before a first cut, and the faults after any cut that needed more memory than the machine had used, ran into cold pages on all cores at different times. Ranks wait
for each other, so each such stall was everybody's. That explains why the pauses of seconds came in a machine's first runs. Besides, the agents' threads took half of the
cores while they saved at full speed. The store writes past the page cache, so write-back was not suspected, and not traced.

**The fix,** for ranks of 128 MB or more. What an image holds, and how that is decided, has not changed.

- Before the cut the keeper gets a reserve of huge pages as large as the rank (`image/src/memory/reserve.rs`). If it meets a cold one, it first touches small pages, a few at a time.
  All keepers work in the same millisecond of every four, by the clock.
- The clone copies the rank into the reserve at once, beginning just ahead of where the program writes (`staging.rs`). The program then meets hardly any faults.
- While its cores are busy, the agent reads each such image at 48 MB/s, or in two minutes if that is faster (`node/src/crew/throttle.rs`).
- A suspension, a shutdown or a drain ends the rests and the limit, and gives up a reserve that is still being made.
- `pause_ms_max` also counts file calls, fences, and cuts that had to be tried again. [The reference](../../docs/reference.md) says what it cannot see.

**Figures.** The traffic example with a second's work in each step, eight ranks on two nodes, twelve snapshots in a row, on a quiet virtual machine with 32 cores. Each row
began on cold memory. The meter's log was read by a script, with progress noted every 10 ms; `cutline bench cost` and `cutline bench pause` run the same load. No stock run was made beside it.

| | Pause, ms | Pace in the worst 200 ms, % | Start to commit, s: first; median |
|---|---|---|---|
| 2 GB, 8 cores | 42, 38, 64, 17, 25, 37, 51, 36, 30, 29, 26, 35 | **27 to 45** | 112; 48 |
| 2 GB, 32 cores | 47, 20, 22, 19, 21, 16, 21, 20, 17, 16, 16, 17 | **30** in the first, then 51 to 67 | 111; 31 |
| 256 MB, 8 cores | **161**, 11, 14, 13, 10, 15, 15, 0, 11, 31, 12, 11 | **23** in the first, then **44** to 61 | 23; 6.3 |
| 256 MB, 32 cores | 0 but for one of 12 | 71 to 90 | 20; 5.5 |

**Tests.** `a_large_process_shares_no_memory_with_its_clone_however_slow_the_disk` (`crates/rank/restorer/tests/round_trip.rs`) and `delays_add_up_once_each_and_without_the_programs_own_calls`.
The first proves nothing on a machine that has no huge page to give. Warming, the limit on the rate, and their end at a suspension have no test of their own.

**Left open.**

- One snapshot of the 48 failed: the first at 256 MB on eight cores, in 13 gaps. Its preparation took 15 s, which is past the time at which a rank of that size stops warming memory, so it probably cut with too small a reserve. It was not traced.
- With every core busy the pace falls below half, mostly just after the cut: the clones' copies then need nearly as much of each core as the program, and the scheduler puts two ranks on one core.
  Priorities from 0 to 10 for the clone, rests between its copies, and stores that go past the cache gave 27 to 51%. Binding ranks to cores was not tried.
- There is no reserve under `ulimit -v` or `-d`, with `vm.overcommit_memory=2`, without huge pages, or beyond three quarters of the memory, and only a part of one for a rank of more than about 2 GB on cold memory. These were not measured.
- On a heavily loaded machine with cold memory, a small rank may spend 16 s on its reserve and end with none.
- `tests/known-issues/quiet/b095_pace_falls_below_half_on_busy_cores.py` measures the pace, and `cutline bench pause` the pause. Both need a quiet machine, so they are run by hand.
- On a quiet virtual machine with 32 AMD EPYC cores, the first gave 47%, 34% and one run that did not end in 50 s for 882756b8, in turn with 52%, 24% and 32% for 449a5000. An earlier pair gave 34% for 882756b8 and 13% for 72c1509a.
- **Small pages miss the promise.** With huge pages turned off by `PR_SET_THP_DISABLE`, `cutline bench pause -n 8 --nodes 2 --state 2G --repeats 1` paused for 210 and 309 ms at 882756b8, and for 113 and 556 ms at 72c1509a.
  That is one run each, since the machine then failed. With huge pages neither run ended in the 260 s that it was given. No change was tried.

**Found by** `cutline bench cost`, at 493d1ef.

**Since then,** [the ring and the doses](../ring-and-doses.md) have replaced the reserve and the pipe. That page has the later figures.
