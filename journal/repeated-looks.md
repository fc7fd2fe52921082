# Making a repeated look or open cheap

**The problem.** Every use of a path is [counted and noted](lost-notes-of-reads.md). A repeated `stat` took 12 times as long as under `mpirun`, and a repeated `open` 14 times.
`strace` showed that each found its file again, took the identity, and wrote a count to the log.

| System calls, with the program's own | 882756b8 with the fixes of B982 and B990 | Now | In a tight loop |
|---|---|---|---|
| `stat` again | 11 | 4 | 3 |
| `stat` of an absent name again | 6 | 4 | 3 |
| `open` again | 24 | 8 | 6 |
| `fstat` after that | 8 | 4 | 3 |
| A `read` that meets the end | 8 | 5 | 4 |
| The first `stat` of a name five directories deep | 75 | 41 | |

The last column is the one before it without the writes of counts, since no loop is tight under `strace`.

| Change | Calls that it saves | Why the proof stands |
|---|---|---|
| The program's own result shows that a look is a repetition. `access` takes one `statx`. | 6 for a look or an open | The entry is reused only for the very version that the program has been shown. |
| A count is stored through a mapping of the log, on ext4, XFS, tmpfs and overlays. | 1 for a look, 2 for an open | It is the same page of the kernel's cache. A new limit is still written and synced. |
| No `getpid` until the process has called `vfork`. | 1 or 2 for a look, 4 for an open | Only such a child runs in another's memory. |
| A repeated open reuses its first `statx`, and what the first open has found out. | 6, and 2 at each sighting of the end | The identity must be the same. |
| Identities on ext4 and XFS are remembered by number and time of birth. | 2 for a descriptor, 4 for a directory on the way | A file is remembered only once the clock has left its birth behind, so no later file shares both. |
| `fstat` asks for the name only of a file that has changed since the first journal was made. | 1 | A deletion moves the time of change. |
| A rank does not ask whether its own epochs have been undone. | 4 for each listing of the journal | None is while it has a lease. |

The changes were counted one by one, and not timed one by one.

**The risk of the mapping.** A store to a disk that has failed gives `SIGBUS`, which ends the run loudly, where a write gives an error and a restore. So the first eight counts in each tick of the clock are written.
A model that polls once a step never maps anything.

**Options not taken.** Counts that stay in the shared page until the next sync would be lost when rank and agent are killed together, and each such kill would then cause the stops of a power cut.
Remembering the working directory's name saves `getcwd`, but gives other keys than redone work gets once a directory above has been renamed. The `stat` before an open stays, since only opening a FIFO would tell that it is one.

**What is left.** A first use costs far more than a repetition: it resolves the directory, reads the name's records, takes the way, and compares with the baseline, each by its own calls. One walk could serve all four.

**Taken back in part.** `Inode::new` used the remembered identities too, so a write no longer met the faults that `a_write_whose_file_cannot_be_classified_is_not_made_unrecorded` injects.
Only `known_id` uses them now. The counts above are from before that.
