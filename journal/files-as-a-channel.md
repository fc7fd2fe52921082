# Cutting files without making ranks meet

## The problem
If one rank changes a file after its cut and another uses it before its own, no instant of the file matches the snapshot. The
prototype made all ranks meet, which lets a straggler hold them.

## Options
1. **A gate.** The first change after a cut publishes the epoch and waits for operations in progress; if that takes too long the
   snapshot is spoiled. But a rank with a child cannot cut, and its shell reads dozens of unrelated files, each of which would
   spoil the snapshot.
2. **No gate, and a search afterwards.** A rank that finds the epoch published after its operation looks in the log for a
   record about the same file. Ranks that write one file all the time would conflict at most snapshots.
3. **Both.** The gate makes conflicts rare, and the search decides. The publisher's wait is then only an optimisation, so it can be
   short (8 ms) and its end needs no verdict. An operation that began before the snapshot was announced needs no special case.

The third was built. The first two were rejected by argument, not by measurement.

## What the gate missed
It orders a change after one cut against an operation before another. But a cut also *reads* something: the names of the rank's
open files. A rank that cut later could rename one first, and the restore then failed to find it; the test in which neighbours rename
each other's logs hit that after passing before. Each rank now searches the log for such a rename before it seals. For the same
reason a node reads deleted files for the snapshot only once all ranks have cut, not just its own; that one was found by reading.

## Finding out what is shared
The type of a file system does not tell whether two nodes see the same folder: they may be containers on one host. So the
journal for the working folder's disk lies in the working folder. Nodes that share the one share the other, and a mark in it
tells a spare that the files are there already. The same marks keep a returning node from deleting the results as its stale copies.

## On a real network file system
This kernel has no NFS, so the tests use MooseFS, with a client for each machine. It showed three things.
- Of two clients that open a new file with `O_CREAT` at once, one can get `EEXIST`. That aborted a snapshot.
- `close` sends the cached writes and cannot be interrupted. Snapshots aborted because a thread did not stop in time, and this was
  the likely cause. It now counts as a file operation that the cut waits for before it parks anybody.
- Four ranks on two clients that rewrite the same chunk took about ten seconds a step. The same calls without cutline took 30 s,
  0.01 s and then over 14 s, so the stall is MooseFS's own. The test there gives each client its own chunk of one file to overwrite at
  the same time, and has them take turns at neighbouring words. Clients that race within one chunk are tested only through PnetCDF.

A client does not learn that another has renamed a file that it has open, and would have taken the file for deleted. Ranks
there follow the renames in the log.

## A death that shows through a file
When a node dies its locks go. In one test a survivor noticed and exited with 1 before the loss had been detected, and that ended the
job. The coordinator now hears from every host once more before it believes a rank's exit.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### Files are a channel

Nothing that a rank does before its cut may follow what another rank has done after its own. So the first change after a cut sets the
epoch's *marker*, the size of one empty file. Between being told of a snapshot and cutting, and at no other time, a rank looks at the
marker before each file call, and cuts first if it is set. The pause itself touches no journal.

The marker may appear while a call is under way. What happens then depends on the call.

| The call | What happens |
|---|---|
| Reads, or looks at something | It is taken back, the rank cuts, and the call is made again. |
| Writes at an offset | If a rollback would cut those bytes off, or the file is on a file server, the rank cuts before the call returns, and writes them once more if it is ever restored from that snapshot. If the other rank has claimed the same bytes, or has closed the file and so copied it, the snapshot is given up. |
| Anything else, and any call of a process that cannot cut because of a child that cannot be saved | The snapshot is given up if the other rank has *claimed* the same name, file or locked range. |

So ranks that write separate parts of one file, and keep it open, never cost a snapshot. A claim is one more link, made before the old state is read, and only
while a snapshot is open. At the seal each rank also checks that the names in its image were those of its files at the whole cut, and that
nobody has claimed bytes that it had mapped.

A rank that has missed an aborted snapshot is still in the older epoch. Before it records anything it looks whether a later epoch has the
same record, and takes that one's word. Nor does any rank take a file for new while another epoch has a record of it.
