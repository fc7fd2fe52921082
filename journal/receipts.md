# Receipts instead of times and sizes

**The problem.** A rollback told the job's bytes from other people's by the spans that a process had noted, by times of modification and by sizes, and kept at most 16 MiB a file and
64 pieces of the rest. Six open bugs ended with exit code 0 and lost or wrong bytes: [B3](bugs/003-model-writes-into-converted-file.md), [B18](bugs/018-colleagues-lines.md),
[B101](bugs/101-others-bytes-in-an-open-file.md), [B834](bugs/834-lines-during-a-rollback.md), [B901](bugs/901-written-file-is-emptied.md) and [B973](bugs/973-log-comes-after-the-last-copy.md).
Each had a reproducer, and each earlier fix had added one more guess.

**The decision.** Each write logs checksums, and only what they prove is destroyed. [The manual](../docs/design/receipts.md) has the rules. A throwaway prototype came first. The alternatives
below were decided by argument, and only the chosen ones were built here.

| Question | Alternative | Chosen, and why |
|---|---|---|
| When is the receipt logged? | After the write, as in the prototype. The bytes are then known to be readable. | Before. A killed process leaves no unproved bytes, and a full disk makes the call wait, so the committed receipts are complete. It costs a probe of each page, and a second receipt when a call fails, for which 64 bytes of the log are kept allocated. |
| Which hash? | XXH3, with the old bytes logged whenever a part of a cell is overwritten. | A linear one. The old bytes shrink to a checksum, no order between ranks is needed, and an edit shows although the job has written over it. It takes 19 bytes for a cell instead of 8. |
| Which committed receipts stay? | All, folded by one node at each commit. They would grow with every open file. | Those of the last interval. Only a file that is being made again gets a baseline. B901 needs no old receipt: a lost write with no saved bytes under it is proof enough. |
| Does an edit of a closed file count in a rollback? | Yes. A script's answer written into a request would then stop a run much later. | No. A close ends the process's claim. |
| `sendfile` and `copy_file_range` | Turn them into reads and writes. | Read the source for the checksums, and let the kernel copy, so that offsets and errors stay its own. |

**What was kept.** The watch still compares a closed file's size and time with how the job left it. That can only cause a restore, never destroy a byte, and it is all that sees an edit of a
file that the job writes through a mapping, or of bytes that several of its processes overwrite. The notes' times likewise still choose between setting a file aside whole and copying a part.

**What it costs.** Microseconds a call on ext4, the median of three alternating runs on a loaded machine. The second row is a development build, with other changes in it too, against a release
build, so it is only an upper bound. The prototype, built for release, had added 1 µs to a small write and 30% to a large one.

| | Append 80 B | Write 80 B | 8 KiB | 1 MiB | Rewrite 4 B |
|---|---|---|---|---|---|
| 4b149fb3 | 6.6 | 4.2 | 8.6 | 394 | 3.8 |
| With receipts | 16.3 | 11.6 | 17.6 | 638 | 13.0 |

One node now reads the lost work's output in a rollback, and what the last interval wrote to files that are still open. It holds about 100 bytes for each 4 KiB of those. That was not measured at scale.
Stores to a mapping have no receipts, so all that the lost work changed there is copied at each loss.

**Wrong guesses.**
- The sum over all writes to a cell was expected to prove any shared file. Parallel HDF5 left a needless copy of 2.6 kB at most losses. Ranks that truncate at once were blamed first, wrongly. A long
  write, which does not read what it replaces, had come between two other ranks' writes of metadata. Now a write is also proved by any one inside it that has found the missing bytes.
- Keeping all receipts of a file while it is being made again looked bounded. A file that comes out shorter is never finished, hence the baseline at each snapshot.
- The first counts of false alarms were all zero because the tests run as another user, who could not write to the counting file.

**Checked.** PnetCDF (collective, and independent with fill), parallel HDF5, gfortran, LAMMPS, SQLite and `tar`, five losses each, ended with a plain run's data and no alarm. (HDF5 was compared beyond its first 4 KiB, and LAMMPS's log differs.) Nor was there one for a program whose
ranks, threads and children write over one another and truncate at random, through ten losses; its racing writes left seven needless copies.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### A rollback destroys only what a receipt proves

Every other byte that it would remove or overwrite is first copied to the job's directory under `--kept-files`, and synced. There is no limit
on the size or number of copies. If that place has no room for 50 s, the run stops with 65 and the bytes stay in their file; make room, or name another place, and run again.

The run also stops with 65, before anything is cut, at another user's file that the job can write to and not read.

An edit can come while the rollback is at work. So the rollback remembers a hash of each 4 KiB that it has judged, and looks again right before it overwrites or cuts off each MiB, or rewrites a log.
A file that it deletes is looked at once more afterwards. What has changed is copied.

| Copy | What it has |
|---|---|
| `NAME.at-OFFSET.HASH` | The bytes from that offset of `NAME`. They may include some of the job's own, next to the others. |
| `NAME.HASH` | Lines of a log, one after the other. |

A warning names each copy, and `nodes/NODE/set-aside/` in `--dir` gets a link to it. A copy outlives the node and the job. It is removed
only by you, or at a snapshot or the job's end if the job has written the same bytes to the same place again.

The job's own bytes are copied too if they have no receipt: stores to a mapping, `splice` from a pipe, clones, and a file that was moved in from an excluded path.
A power cut takes the receipts of the last half minute or so, and a lost client of a file server those for up to 16 MiB of each process's open files.

### A file must agree with the committed receipts

| When | What is compared | If it differs |
|---|---|---|
| In a rollback | Each file that a rank had open at the cut, with what the rank had written since the commit before. Also, no write of the lost work may be left without saved bytes to undo it, as happens when `copytruncate` empties a file that is not open with `O_APPEND`. | The file goes to `NAME.set-aside-N` and is rebuilt from the journal's copy. If there is no copy that agrees, the run stops with 65. |
| Before a commit, and at the job's end | Each file that is being made again, and that the lost work had closed. It must be what the rollback left plus the job's writes, so an edit shows even if the job has written over it. | One more restore follows, with the same outcome as above. |

A file that the lost work still had open is compared too, until the job has caught up there. Of one that is no log and had 32 MiB or more
at the snapshot, or that the lost work had not lengthened, only the bytes that the job writes again are compared.

The job's processes take turns to append to a file, so each receipt has the exact place of its bytes. On a file server only a rank and its children do, and the descriptor's offset tells the place.
A `pwrite` that appends does not tell it, so after a race its bytes are looked for.
Others may append to a log, but what the rollback has left there and the job's lines must stay where they are, except for the very bytes that the job overwrites or erases itself. Before such a call it logs a copy of the 4 KiB at each end, by which the rest is compared. So another job's rollback that takes its lines out of a shared log counts as an edit. An edit that comes after the job has finished and closed the file again does not count.

Some bytes cannot be compared: those that are mapped, those of a write that failed or straddled a cut, and zeros, which look like a hole. Where two of the job's
processes may have written the same bytes at once, or on a file server one after the other, one of their writes must be there whole.

### Who has lengthened it?

Each receipt also has the size that its call has found. A size that none of the job's calls can have left is another program's doing, even if the job has since overwritten
those bytes or cut them off. If lost work has read that file, the run stops.

Receipts also have their times, so a size that a truncation has undone, or that a later write would give, explains nothing. On a file server the same sizes show a file that a script has emptied,
and a machine that doubts a size waits at the snapshot for the other writers' receipts. The limits name the appends that leave no trace.
