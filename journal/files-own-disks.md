# Files on machines' own disks: names, lost journals and packing

This design has been replaced by [files-travelling-again](files-travelling-again.md).

## Who remembers a name that is gone
A block that returns to a disk must not find a file there that it has deleted elsewhere. So its inventory kept every name
that it had ever used, and the piece said "nothing here" for each. The soak showed the price: with 4,000 dead names a snapshot
took 0.6 s instead of 0.23, and the journal and the agents kept growing ([chaos.md](chaos.md)).

1. **Forget a name once every machine has heard of its end.** A machine may be away for days, or for ever.
2. **Forget after some time.** Then a long absence gives a wrong answer.
3. **Let the disk remember.** It already kept a list of what each block had made on it, to tidy up at the end. That list stops growing
   when the block leaves. It is now used before the disk takes a block again.

The third was built. A name goes once it has been vacant since before the journal's floor, because until then a rewinding
can bring the file back and the list must still know it. Deleted inputs are kept for good, since every new machine has them.
This also cured a fault that nobody had seen: a machine that came back and took *another* block showed it the first one's files.

Outside the working folder only the returning block's own files are cleared. What looks like a stale copy there may be the real
file, seen through a folder that containers share.

## A journal that is deleted while no agent runs
An agent knew that it had hosted ranks only for as long as it lived. It now leaves a note in its `--dir`. The note alone would stop
a good restore on a machine whose working folder is in memory, or was emptied. So it lists what the folder held, and a folder that is
a new one, or has only new copies of those entries, passes. A machine that has lost both the note and the journal cannot be told
from one made from the same image, and the documents say so.

## The journal of a machine's other disks
It lies in `--dir` when the working folder is shared, and losing a `--dir` must be survived. It used to give a warning.

1. **Stop.** Every job with a Fortran scratch file in `/tmp` would then stop for a wiped `--dir`.
2. **Keep it on the shared file system.** No hard links, so each deletion copies the file, and every overwrite crosses the network.
3. **Keep only the paths there.** The piece has the bytes of all that the job had touched, so all that is missing is which files
   are new. It costs one more sync for the first use of a path, and none for a file in steady use.

The third was built; none was timed. It stops only if an input was first changed after the snapshot. Its first version failed on gfortran,
which sets a umask that forbids searching while it makes a scratch file, so that the trace's new folder could not be entered.

## Packing
Two blocks may write one path because they always shared the disk, or because each thinks that it is alone. Each block now
carries the number of the lowest block that began in the same working folder, and two that differ in it may have no file in common.
Giving each block a view of its own would have let them go on, but needs mount namespaces or the rewriting of every path.

## Listings
Offsets in a folder belong to one disk. Reading the rest at the cut would lengthen the pause, and would see what other ranks had
done after theirs. So a listing is read whole by the call that begins it, which passes the gate like any other.

## History that grows for three weeks
Every snapshot read and hashed all of a block's own files, and both holders then read their copies back. With two ranks that each
append 50 MB a second, files and stores in memory, a snapshot every 3 s, and eight cores to themselves (one run of each):

| History of a rank, roughly | 0.2 GB | 0.5 | 1 | 1.5 | 2 |
|---|---|---|---|---|---|
| Start to commit, reading everything | 0.43 s | 0.83 | 1.29 | 1.68 | 2.34 |
| Reading what the log names, and 128 MiB more | 0.48 s | 0.56 | 0.65 | 0.56 | 0.54 |

Times of modification would not say *where* a file has changed. The undo log does, for nothing.
Sparing only the file and not the read-back would still have left a slope, so the store takes those chunks on trust.
The price is that rot in old history is found later: after 800 snapshots, for 100 GB. A restore still checks every byte.

## The end of the job
A block counted as finished once its files were synced. If its machine then fell silent, and the last rank elsewhere exited within the
4.3 s that it takes to notice, the job returned 0 without those files. Now every host must answer a later pulse, which costs 0.2 to 0.4 s,
and only jobs with results on their own disks pay it. A last snapshot would keep a second copy for a little longer, but nothing would
be left running to bring it out.

## Hard links
A random workload with links came out wrong after moves, and also on machines that had survived. The first guess, that files were
corrected by name, was wrong. There were three causes. An open file that had lost the name by which it was opened was saved as
one without any, and came back as a copy; another name is now searched for, outwards from the old one. A file was unpacked into whatever was at its
path, and so into that file's other names. And an input to which the job had only added a name did not travel with it.

## The exact rules

[The guide](../docs/guides/own-disks.md) has the common cases. These are the details and the rare cases that it leaves out.

A symbolic link counts as the place that it leads to. Reading is allowed everywhere. So are temporary files without a name,
which is what `tmpfile`, `O_TMPFILE`, `mkstemp` followed by `unlink`, Fortran's scratch files, and `shm_open` or `sem_open`
followed by their `unlink` make. So is a scratch file or directory that the job makes and removes again, as in `cmd > /tmp/x; rm /tmp/x`.

cutline cannot know in advance that a new file is going to lose its name. So a snapshot that meets one is given up. The run is refused if the name is
there at the job's end, two seconds after its first snapshot, or ten minutes after a later one with none saved since. Before the first snapshot, only
a file that is created for reading and writing, or anything in a directory like `/tmp`, gets that chance. A change to what was there before the
job is refused before it is made.

Ranks find `TMPDIR=/tmp/cutline-JOB-tmpBLOCK`, on whichever machine they run. That is a symbolic link into the machine's own
`$TMPDIR`, so the files use the disk that the site has meant for them, even if its path changes from one allocation to the next.
If another user has taken the link's name, that machine is left out. A symbolic link that the job makes to where it leads goes by way of it too.

The directory starts empty. If your script copies inputs into `$TMPDIR` before it starts the job, add `--local "$TMPDIR"`. A
`$TMPDIR` that is shared, that lies in a directory that travels, or that is set with `--env` is left as it is.

**When a machine comes back**
Before a block runs on a disk, all that other blocks have done there is taken back: their files are removed, and the inputs that
they changed or deleted are put back. For that, the first change to an input keeps a copy of it in the journal until the job ends.
So deleting an input frees no room while the job runs.

| The machine comes back with | It is |
|---|---|
| Its old disk, with or without its `--dir` | Cleaned, and used. |
| A new or emptied directory, with new copies of the inputs | Used. |
| A copy of its old disk, from a backup | Cleaned, and used as a spare is. What the copied journal has missed, and each file of the job that no longer has the bytes that were saved, is moved into `--dir`, with a warning. |
| The journal, but without some of the job's files | Used. The files come from the snapshot. |
| Some of the job's files, but without the journal, or with a damaged one | Left out, with a warning. If its `--dir` is gone too and the disk has no extended attributes, it is used as a spare is, and an old file stops the run when the ranks use it. |
| No copy of an input that the ranks have open | Left out, with a warning. |

A machine that is left out still stores snapshots. The job goes on with another spare, or waits for one. To use the machine
again, replace the directory by a new one with the inputs, and repeat the command there.
