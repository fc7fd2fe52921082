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

**Left open.** A copy that was made while the job ran passes if no snapshot has begun since. There is no mark in a working directory that cannot be
written, or with `--ledger etcd` on one machine.
