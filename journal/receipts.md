# Receipts instead of times and sizes

**The problem.** A rollback told the job's bytes from other people's by the spans that a process had noted, by times of modification and by sizes, and kept at most 16 MiB a file and
64 pieces of the rest. Six open bugs ended with exit code 0 and lost or wrong bytes: [B3](bugs/bug-003-model-writes-into-converted-file.md), [B18](bugs/bug-018-colleagues-lines.md),
[B101](bugs/bug-101-others-bytes-in-an-open-file.md), [B834](bugs/bug-834-lines-during-a-rollback.md), [B901](bugs/bug-901-written-file-is-emptied.md) and [B973](bugs/bug-973-log-comes-after-the-last-copy.md).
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
