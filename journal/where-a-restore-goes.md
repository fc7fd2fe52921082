# Where a restore's time goes

**The problem.** The time from a loss until all ranks compute again had never been profiled. Undoing 10,000 files took 5 s, large ranks
were read from the disk although their bytes were still in memory, and the journal's removal could take longer than the program.

`scripts/scaling/restore.py` times a restore for each kind of load. With `KEEP=1` the nodes' logs stay, and give each stage of the rollback.

## Memory

The floor is to fill fresh pages: 0.65 to 0.84 s of a core for each GB, wherever the bytes come from. All else is the disk's or the link's.

| Where the bytes came from | Now |
|---|---|
| A survivor read its own piece from its disk. | From the ranks' rings, which still hold the last snapshot. Each chunk is checked as before, and one that has been overwritten comes from the disk. |
| A spare wrote what it fetched, and read it back. | It keeps the text until it is loaded, within a quarter of the free memory (`arrivals.rs`). |
| The disk was idle while the files were rolled back. | A survivor without rings reads its piece ahead meanwhile, within half of the free memory. |
| Each part had read buffers of its own, which had to be zeroed: 23 ms of the 96 that a node with one small rank spent. | Parts under 32 MB have none. |

In a restore of 8 x 256 MB on four nodes the agents read 2.47 GB from the disk, and now read 0.67 GB: the lost piece, once (`/proc/PID/io`).

`vmsplice` into the restorer's pipe cut the agent's share from 0.33 to between 0.21 and 0.30 s a GB. The floor is three times that, so it was dropped.

## Files

The floor is one call for each file that has to go, and none for a temporary file that is gone already. The rollback made 190 calls for each temporary
file and 150 for each new one, all on one thread. For 10,000 temporary files at `40a6da01`, in seconds:

| Stage | In memory, on idle cores | On a busy ext4 that discards | Cause | Remedy |
|---|---|---|---|---|
| Looking for taken files | 1.88 | 3.2 | Every check read the records for itself, 15 times in all. | They are read once (`remembered.rs`). |
| Reading | 0.38 | | | |
| Deciding | 1.55 | 5.0 | The same, and a look at each name in turn | Up to 32 threads (`parallel.rs`) |
| The watch | 0.41 | 1.5 | | |
| Voiding the records | 0.36 | 33.5 | They were deleted before the ranks started. | A large epoch is renamed, and deleted while the job runs (`spent.rs`). |
| The whole restore | 4.96 | 44.4 | | |

The removal at a commit and at the job's end was the same deletion, on one thread. It now uses the threads too.

**Fencing.** The kernel's timer that ends a rollback with its lease belongs to one thread. So each thread that changes files has a timer and a gate of
its own, and a step that asks for the lease still does so on whichever thread it runs. The stages keep their order, and only files that have nothing to do with each
other are changed at once. An interrupted attempt thus leaves what one thread could have left, had it taken the files in another order.
A thread starts only for 16 changes or more, so few tests would meet one. `CUTLINE_EAGER_THREADS=1` makes it two.

## Figures

On eight cores of an overloaded machine, with the files in memory, one run each. The new build was one for tests, and the old one for release.

| Restore, in seconds | `40a6da01` | Now |
|---|---|---|
| 10,000 temporary files | 5.3 | 2.8 |
| 8,000 new files | 12.9 | 7.7 |

## What is left

- **Each node rolling back its own ranks' files** was not built. A rollback must decide about all files before it changes any, so it needs one more
  round of the protocol, and the records are stored by file, not by writer. Threads give a file server as many requests at once as one client may have.
- The rollback still merges the records five times, and the notes twice, on one thread.
- **A small rank's restore is mostly its libraries:** 11 to 21 MB are piped to the restorer and compared with the files. With 64 local nodes each spent
  41 ms in the restorer, 18 in pouring and 14 in the rest. A thousand of those on 32 cores need 2.3 s for that alone.
- Survivors start new processes, and fault new pages in. Keeping the old ones would spare that, but needs a rank that can be trusted after a failure.
