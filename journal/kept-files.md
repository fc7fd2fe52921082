# Keeping every file that is made again

**The problem.** A script that has seen a file finished copies it while it is half made again, and removes it later ([B1](bugs/bug-001-archiver-takes-half-a-file.md)).
A spare copy depended on the file's time of access, on an hour and on 4 GiB, and seven kinds of file were exempt. A reader with `O_NOATIME` lost data with exit code 0.

## Options
| Option | Result |
|---|---|
| Look harder for readers | No call shows the reading of another machine, or a reflink. |
| A hard link that stays | Free, but `gzip` refuses a file with two links, and a conversion in place destroys both. |
| A copy beside each file | It litters every run that has had a loss, and scripts take those copies too. |
| A copy in the node's directory | It dies with the node, and under a batch system with the allocation. |
| **A copy of every such file, in a place that outlives both** | Chosen. The price is room for the lost work's files after each loss, until the user removes them. |

## When to copy
The rollback lists the paths of the lost work from the [records of their names](taken-output.md), so the list does not depend on notes, on the length of a path or on the watch.
An agent copies a listed file at the first snapshot at which the job is not writing it, and the last block to end copies what the job has changed since.
Whether it has is read from the same records, and never from a size or a time. So a script's short conversion cannot replace a whole copy.

Copying at every snapshot after a change was rejected: a history file that grows for three weeks would be copied thousands of times. Once the job has gone beyond the lost work,
a script takes the file as it would in a plain run. Such a file is still copied once more at the job's end, at its full size, and the end waits for that.

The watch used to end after an hour without progress, also on an unfinished file. Never ending it was rejected too, since every snapshot and many file calls look at the marks, and
84 losses of 4,000 ranks would leave some 100,000. It now ends 16 snapshots after the job has caught up. That number decides only whether a taken file also comes back beside its name.
Under `--if-taken stop` it ends with the commit that has the file finished. Without that, a packer that waited for `confirm` got some 70 needless `.made-again` files in a run.

**What went wrong on the way.** A file with two names was copied short under the one through which the job had not written. Changes now count by file as well as by name.
A half-made copy for a snapshot that did not commit stood for the file after the next restore, whose epochs have lower numbers. A rollback now forgets the copies of what it undoes.

The reading of times of access was deleted at first (694c6c8b), and has come back. A reproducer from outside, like a script that follows the released manual, looks for `NAME.made-again-N`
beside a file that it has read half made. That copy is now only a second one, and no time of access decides whether a file survives.
