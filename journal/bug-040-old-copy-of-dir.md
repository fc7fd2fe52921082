# B40: An old copy of `--dir` doubled the output

**How it showed.** On one machine with no archive, `--dir` was put back from a backup while the job's files were newer. The job resumed, wrote
`1 2 3 2 3 4`, and returned 0.

**Cause.** The ledger, the pieces and the undo records all lie in `--dir`, so they went back together, and nothing was left to object.

**Fix.** After each write of the ledger, the coordinator makes its number the length of a sparse `.cutline-JOB.mark` in the working directory, which the job's listings leave
out. A command whose ledger is behind the mark stops with 65. A backup of both directories takes the mark back too, and resumes. The mark is removed
with the snapshots.

A first version wrote the number as text. That took a block, and broke a test of a full working directory.

**Test.** `an_old_copy_of_dir_is_refused_unless_the_files_are_as_old`, in `tests/tests/identity.rs`.

**Cost.** One small synced write for each write of the ledger, in the background.

**A copy that was made while the job ran** still passed if no snapshot had begun since, and `--ledger etcd` had no mark. The mark now also follows a count in
`--dir`, which grows with each write of any ledger and every ten seconds. A second mark, `.cutline-JOB.run.mark`, names the `--dir` that is in use by the
time at which its file `original` changed, which no copy shares. It goes when the job is suspended. So the `--dir` of a suspended job can be moved freely, and a
copy of one that was killed is refused with 65 until the user removes the mark. Both marks go when a job is refused before its first commit; they used to
keep `rmdir` from removing its directory. The tests are the three that follow the first in `identity.rs`.

**Left open.** A backup from the last ten seconds of a run that was killed, if it is put back in place, so that `original` stays. Closing that
would take a write in the working directory for each undo record. There is no mark in a working directory that cannot be written. The case is
`b040_backup_is_put_back_in_place.py`.
