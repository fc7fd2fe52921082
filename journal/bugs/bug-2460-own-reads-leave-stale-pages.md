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

## XIOS, run again: no finished run was wrong
XIOS's trunk of December 2017 (RemiLacroix-IDRIS/XIOS, abea3eb1) was built unoptimised, with `usleep` in place of its test's busy wait. Its `test_client` ran with two clients and two servers,
and wrote one netCDF-4 file collectively, each server through its own mount of MooseFS 3.0.117. Each run had its own MooseFS on one machine, with chunks in memory. The runs overlapped, at a load of up to about 160.
Cutline was a debug build of 49e58a4d, with `--interval 1s` and no fault. Every variable's values were hashed, and the fields were checked against their formula; attributes were not compared.

| Records | Plain | Protected |
|---|---|---|
| 10 | 6 right of 6 (64 to 126 s) | 5 finished, all with the plain hash (232 to under 387 s; 4, 5, 5, 6 and 6 commits). 2 stopped unfinished for want of time |
| 5 | 5 right of 5 (42 to 126 s) | 7 finished, all with the plain hash (15 to 296 s; 0, 1, 1, 2, 4, 4 and 5 commits). 2 that started late were stopped for want of time |

The limit of 300 s was lifted for the protected runs of 10 records.

An earlier attempt finished two runs each way with 5 records, all right. With 40 records, two plain runs were right and no protected run finished (two were killed at 150 s). Its other runs were stopped early or did not start.

So the report was not reproduced. That does not prove that the fix cured it: no build from before the fix was run with XIOS, the lab's own set-up was not at hand, and nothing was traced.
Writes stalled in MooseFS in both modes, and protected runs mostly took much longer. Six snapshots or more were given up because a rank was in a long file operation. Whether cutline causes more stalls is not known.

## On NFS
The small netCDF-4 program ran under cutline on Linux's own NFS, in emulated machines: one rank on each of two clients, cached attributes trusted for an hour, three snapshots between the file's creation and its close, and no fault.
It ran once on version 3 and once on 4.2. Both times the server's file was byte for byte that of a plain run on a local disk, and none of its 311,040 values was wrong.
Two runs cannot rule out a rare race, and emulated clients are slow. Not run on NFS: a plain run, the build before the fix, a loss with this program, and XIOS.
The test is `two_clients_write_their_rows_of_one_netcdf_4_file`, in `make test-nfs`.

## The verdict
Nothing that is left of this is known to be cutline's.
- The damage needs no cutline: one plain run of four had it.
- Its cause is the order in which two clients' writes reach MooseFS, and the trace shows no call of cutline's between them that reads, writes or syncs the file. The one that did has been removed.
- Since then 12 protected runs of 12 were right, but so were the 11 before the fix. So the runs prove no cure, and the argument rests on the trace.

A refusal would have to stop every job on FUSE in which two machines write the same bytes. Those are right wherever the clients keep writes in order, and cutline cannot see whether they do.

An independent reader, a model, asked for five runs of XIOS each way, and for the small program on NFS. Those are the runs above. They prove no cure, so the bug stays among the known issues.
