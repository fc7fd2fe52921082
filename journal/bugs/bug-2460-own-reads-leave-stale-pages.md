# B2460: Cutline's own reads left pages in a client's cache, and parallel netCDF-4 on MooseFS

**The report.** On MooseFS, with no fault, XIOS left fill values in its history or otherwise differed in five protected runs of five, and in none of four plain ones. A small netCDF-4 program on two clients was wrong in four protected
runs of four, and in one plain run of four. The question was whether cutline's own opens, closes, reads or cached sizes cause that.

## What cutline does to the file
The small program was traced on two clients. For each chunk, HDF5 has rank 0 write 103,680 bytes of fill values. After a barrier both ranks write their rows over them, with no sync or lock in between.
That is right only where clients keep each other's writes in order.

| Cutline's calls on that file | Finding |
|---|---|
| Opens and closes | A few with `O_PATH` or without writing, around the program's own open and first write. None came between the rows. |
| Sizes | One cached `statx` for each write. It decides only what a receipt says, and never reaches the program or the file. |
| Syncs | None between the rows, without a snapshot. |
| **Reads** | Before each of rank 0's rows, a read of the bytes that it was about to overwrite, through the program's descriptor and so through the cache. |

## The fault that was found
[B1038](bug-1038-stale-pages-saved-as-old-bytes.md) had taken the journal's reads past the cache, but had missed three: those for receipts if the file is open for reading too, the copy or hash of an input at its open, and the agent's hashes.
Each left pages, and their read-ahead, that the plain run would not have. If another machine then writes there, the program reads old bytes. On NFS its next write to a part of such a page sends all of it back, unless it holds a lock.

`cutlines_own_reads_leave_no_page_that_hides_another_machines_write` shows the old bytes on FUSE, for a receipt and for an input. Both failed before. What follows on NFS is from reading its client, and was not run.

| Option for receipts | Result |
|---|---|
| Read past the cache | Tried. Each such read has to send the client's writes first. On MooseFS a program that makes HDF5's calls then missed its limit of 50 s, which it had kept before. That may also have been the stalls described below. |
| **No read** | Chosen for NFS and FUSE. A part of a page that is written twice is then unproved, so a rollback may keep a needless copy. Only a file that is made again is still read, past the cache. |

An input's pages are dropped after its copy or hash, so the program reads it from the server once more. The agent reads past the cache.

## The report itself was not reproduced
| The small program on two clients | Plain | Before the fix | After |
|---|---|---|---|
| Pauses of 3 ms | 0 wrong of 5 | 0 of 5 | 0 of 6 |
| Pauses of 200 ms | 0 of 6 | 0 of 6 | 0 of 6 |

The machine was heavily loaded, and MooseFS held each run up for one to three times 30 s, also the plain ones.

So it is not proved that these reads caused the report, nor that the fix cures it. That a plain run was wrong too shows a race in MooseFS: a client's fill values can arrive after the other's rows. A read makes that client send its writes and wait, and so changes that race.
A trace shows that cutline now makes none there. It still makes each write slower, which no fix can avoid.

## XIOS, run again: too few runs to settle it
Debian and conda-forge offered no package, so XIOS's trunk of December 2017 (RemiLacroix-IDRIS/XIOS, abea3eb1) was built unoptimised. Its `test_client` ran with two clients and two servers,
and wrote one file collectively, each server through its own mount of MooseFS 3.0.117. `usleep` replaced its busy wait, whose calibration did not end under load.
Cutline was a debug build of 49e58a4d, with `--interval 1s`. Up to three jobs ran at once, at a load of 70 to 90. Every variable's values were hashed; attributes were not compared.

| Records | Plain | Protected |
|---|---|---|
| 40 | 2 right (35 and 97 s); 2 stopped early by us | None finished: 2 killed at the limit of 150 s, 1 stopped by us |
| 5, to fit the time | 2 right (36 and 93 s) | 2 right, with the plain runs' hash (70 and 225 s, 2 and 4 commits); 2 stopped for want of time, one after about 200 s |

Five runs before those, with the busy wait, did not finish: one plain run found no network interface, one protected run was killed at a limit of 40 s, and three were stopped before they had made the file.

No finished run was wrong. But two short protected runs do not show a cure of five in five, and the report's own XIOS set-up was not at hand. Nothing was traced.
Writes stalled in MooseFS in both modes, and protected runs took longer. Whether cutline's calls cause more stalls is not known.

## The verdict
Nothing that is left of this is known to be cutline's.
- The damage needs no cutline: one plain run of four had it.
- Its cause is the order in which two clients' writes reach MooseFS, and the trace shows no call of cutline's between them that reads, writes or syncs the file. The one that did has been removed.
- Since then 12 protected runs of 12 were right, but so were the 11 before the fix. So the runs prove no cure, and the argument rests on the trace.

A refusal would have to stop every job on FUSE in which two machines write the same bytes. Those are right wherever the clients keep writes in order, and cutline cannot see whether they do.

An independent reader, a model, did not accept this verdict without five runs of XIOS each way, and the small program on NFS. So the bug stays among the known issues.
