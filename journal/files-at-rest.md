# Files at rest: seals on file servers and other disks

## The problem
[Seals](seals.md) were exact only on the journal's own ext4 or XFS. On a file server a burst of writes withdrew the promise to send receipts first, and nothing renewed it, so an edit three seconds later
was undone (B1030, B18). A closed file with two writers was not compared at all (B3000). On another local disk no seal outlasted a power cut (B1669). The [two histories](seals.md#two-histories) had been taken for
a proof that nothing could be done. They only show that the job must pay for evidence before the failure.

## The design
The job pays once for each burst, and not for each write. A file that has had no call for a second or two is sealed durably, and the next call first withdraws that seal.

A process cannot know that a write is its last for a while, so the agent does the sealing. They meet in a table in the rank's shared page (`undo/src/seals/rests.rs`). A slot has the number of the file's last call, and how many are under way.
The agent flushes a file whose slot is the same at two looks, takes its stamp, and then frees the slot by compare-and-swap. That fails if a call has begun meanwhile. A process that finds its slot gone withdraws the seal. Nobody takes a lock.

| | The seal | Its withdrawal | What a rollback compares |
|---|---|---|---|
| File server | The agent flushes the bytes, receipts and notes, and syncs a `Rest` with the stamp | The process notes what it finds, and syncs that | The receipts, as for a closed file. The stamps too, on NFS and Lustre. |
| Other local disk | The witness is synced, also at a close | The witness is synced again | A time of modification that is later than the seal's, and the mode |

When its ranks have been stopped for a restore, an agent seals all their files on a server at once, for a second at most. So only the files of the lost node itself can be unsealed.

A log may never rest, so each line's note is sent before the line, and the line before its next note. A line is an append that ends with a newline, and whose length is no multiple of 1 KiB.

**No snapshot's pause pays.** Nothing is sealed while a snapshot is under way, lines fall back on the old allowance, and a new epoch has no rest to withdraw. On a local disk each rank durably *lifts* all
earlier seals before its cut, in the checkpointer's thread. The price is that those seals are gone until the commit, and after an aborted snapshot until the next.

## What it costs
These are medians of one run each, on a machine with a load of 200 and a busy disk, and with a debug build against a release. So they show only which calls now wait for the disk.

| Call | `bindfs` before | After | Another ext4 before | After |
|---|---|---|---|---|
| A line of 64 bytes with `O_APPEND` | 0.17 ms | 17 ms | 0.06 ms | 0.09 ms |
| An append of 4 KiB | 0.34 ms | 0.18 ms | 0.08 ms | 0.10 ms |
| A write of 64 bytes in a burst | 0.20 ms | 0.10 ms | 0.06 ms | 0.07 ms |
| Such a write after 2.5 s of rest | 9 ms | 29 ms | 0.2 ms | 6 ms |
| Open, append and close | 24 ms | 20 ms | 0.3 ms | 24 ms |

## Options
Only the last was built.

| Option | Why not |
|---|---|
| The rank's checkpointer seals | A flush of a large file would hold up cuts and forks, and a child has no such thread. |
| No shared table: the process syncs after any quiet second, and the agent reads the logs of receipts | It needs one more write for each call, to say that this has returned. Every node would also read its logs from the server each second. |
| Note a close at each rest | A close also ends the watch on a file, and spares it the new inode that fences a lost client. |
| Announce every append, and not only lines | A trajectory that is appended in buffers of 4 KiB would wait for two requests each time. |
| Sync the file too, on a local disk | It is not needed, since a power cut only makes a file older. It is done only if the job has set the file's mode or time. |
| **The agent seals, through a table in shared memory** | Chosen. |

Little could be deleted. The promises still cover an edit just after a single write, which a rest would cover only two seconds later.

## What is unknown
| Case | Now | Cost |
|---|---|---|
| A refused call, or a directory that was not empty (B1183) | The note is synced before the call returns. | One sync for each. |
| The count of synced notes (B1613) | A second sync, if a note has found somebody else's file. | It doubles the syncs of first uses, of which a rank makes 24 for each snapshot and then one in 5 s. |
| A file in `/etc` or `/usr/lib` (B21) | The agent syncs the note, and the rank does before it next changes a file. | At most one sync for each file, rank and interval, and usually one for hundreds. |
| A late second answer (B138), a large restless input (B1611), a lost inode number (B1610) | The run stops, and names `--beside`. | Needless stops beside such scripts. |

What failed on the way:
- With both syncs for every name, a rank that changes names at random waited for 1,969 syncs in 1,356 steps. So names that the process has itself made are exempt, since the rollback misses an output by itself.
- Treating any two ranks that have read a changed input as a task farm did not close that case. The worker's second open of one version shared a note with its first, and only the first was checked for its order.
- The first case for B1613 held on the old build. An open writes two notes, and the second one's sync had vouched for the first. Only a lone look shows the bug.
