# B40: An old copy of `--dir` doubled the output

**How it showed.** On one machine with no archive, `--dir` was put back from a backup while the job's files were newer. The job resumed, wrote
`1 2 3 2 3 4`, and returned 0.

**Cause.** The ledger, the pieces and the undo records all lie in `--dir`, so they went back together, and nothing was left to object.

**Fix.** After each write of the ledger, the coordinator makes its number the length of a sparse `.cutline-JOB.mark` in the working directory, which the job's listings leave
out. A command whose ledger is behind the mark stops with 65. A backup of both directories takes the mark back too, and resumes. The mark is removed
with the snapshots.

A first version wrote the number as text. That took a block, and broke a test of a full working directory.

**Test.** `an_old_copy_of_dir_is_refused_unless_the_files_are_as_old`, in `tests/tests/cluster/identity.rs`.

**Cost.** One small synced write for each write of the ledger, in the background.

**A copy that was made while the job ran** still passed if no snapshot had begun since, and `--ledger etcd` had no mark. The mark now also follows a count in
`--dir`, which grows with each write of any ledger and every ten seconds. A second mark, `.cutline-JOB.run.mark`, names the `--dir` that is in use by the
time at which its file `original` changed, which no copy shares. It goes when the job is suspended. So the `--dir` of a suspended job can be moved freely, and a
copy of one that was killed is refused with 65 until the user removes the mark. Both marks go when a job is refused before its first commit; they used to
keep `rmdir` from removing its directory. The tests are the three that follow the first in `identity.rs`.

**A backup from the last ten seconds, put back in place,** still passed, since `original` stayed. Now each rank names its latest undo record in an extended attribute of the
mark, once that record is sure to outlast a power cut (`undo/witness.rs`). A journal that lacks the named record is older than the files, however it came back. The test is
`a_journal_that_is_put_back_in_place_is_refused_however_recent_its_backup`. It costs one system call for each change that makes a record, on one machine with no archive.

**Left open.** There is no mark in a working directory that cannot be written, and nowhere else is known to go back with the files. Without extended attributes the last ten seconds remain. The case
is `b040_backup_is_put_back_in_place.py`, which takes the attribute off.

**Found by** the review of commits, at 493d1ef.

**Since then.** The marks that this page describes are gone; see [journal-beside-the-files.md](../journal-beside-the-files.md).

**A copy on another machine.** With no archive, only file locks kept a copy of a running job's `--dir` from starting, and they need not reach another machine. Now each such command leaves an empty file `running.LOCKS.DIR` while it runs, and then
looks for others (`run/presence.rs`). A resume leaves it in the journal. The first command has no journal yet and leaves it in `--dir`, so every copy has it. Another's file is passed over only on proof: it names
this kernel and mount, so the locks would have shown its command, or it names this very `--dir`, by the inode and birth time of the seal, so there is one ledger. Otherwise the command stops with 65, and names the file to
remove if the other was killed. The test is `a_copy_of_dir_is_not_resumed_beside_an_original_that_no_lock_shows`.

**The limit.** A block-for-block image of the disk has the same inodes and birth times. A command on such a clone reads exactly what it would read after a reboot of the original, which must resume unattended, and a paused original sends no sign of life.
