# Every kind of call, at random

Each time that the random file operations had been widened, they had found a wrong answer. The crate's own version cannot restore a process,
so it never saw an offset, a lock, a mapping or a deleted file come back. The widening was therefore done in `shuffle.c`, under the whole system.
Its old ten changes stay as they were for the test of power cuts.

A running sum says only that something differs. So each rank notes every call, its result, and all that it can then see, and the notes are compared with a
plain run's in the order of the steps. Notes on standard output were tried first, and `mpirun` tore them.

## What it found
Of the first 36 runs none passed.

| | Effect |
|---|---|
| A piece was unpacked name by name, although a folder had become a file or a symbolic link | The restore failed for ever. By reading, a vacant name behind such a link would also have removed the file that it led to. |
| A read-only folder could not be rolled back or filled | The restore failed. Found by reading, as the test was written. |
| A deleted folder that was still open came back as `/`; a deleted file came back writable, and could be linked again | Wrong results. Likewise by reading, but for a draft that had had a name. |
| The search for a file's second name skipped one that had taken a folder's place, and found the same name through another mount | The restore failed. |
| Closing an `O_PATH` descriptor, or `dup2` of one onto itself, dropped the program's locks | Wrong results, with no failure at all. |
| A read-only mapping could not be made writable again if its file had become read-only | The program failed. |
| A mapping was not recognised once the name by which it was made had gone; a write to an `O_PATH` descriptor ended the job | Refusals. |
| `open` with `O_CREAT` or `O_TRUNC` succeeded on a folder, and ignored a failure to empty the file; `link`, `rename` and `sendfile` gave other errors than the kernel | Wrong results of calls that should fail. |
| A linked input that had come with a piece was taken for lost work under its other name | A needless stop. |

## Where it stands
The last round, on new seeds, was 168 runs with eight faults each, or three in a cluster. 150 came out as the plain run did. 15 stopped for an input that had lost one of its
names, which half of the seeds invite. One stopped for a privately mapped file that the job was writing to: the image reads such pages after the cut, so they can differ from the
file as it was. Two, with one seed, showed an `O_PATH` descriptor that stayed with a large file which had been emptied. No lease can tell of such a descriptor, so
whoever opens a regular file in that way now leaves a mark in the journals, and files are copied from then on. A mark for each file would spare the others, but few programs
would gain. The price here: after its first such call, a random run no longer tries the replacing. In the round before, one of 70 still made the needless stop for a linked input.

Two more silent cases were closed with it. A symbolic link's own time is recorded as any file's shape is, and travels with the link. And a program that a rank starts now holds back a
signal that comes in a file operation, as ranks do. A rank lets it in again by the signal that parks it; such a program may have no handler for that,
so lowering the shield unblocks it directly.

## What it leaves out
Threads, and ranks in one folder at the same instant, since the plain run must repeat; the crate's own tests race those. Counts of links, the times of mapped files,
and offsets in folders, all of which are known to differ. The times of symbolic links, which have a test of their own. Unreadable files, `--pack`, and network file systems.
