# B498: After a restore, ranks that reopen one file for every record are slow on a busy disk (open)

**How it showed.** `ranks_that_write_separate_records_of_one_file_never_cost_a_snapshot` takes 12 to 57 s. On a saturated disk it once ran out of its 180 s, while it was still making a step a second.

**Cause.** Seven of the eight ranks were waiting for the lock of the watch on that file ([B1](bug-001-archiver-takes-half-a-file.md)). By reading: each first write and each close rewrites the
mark under that lock, a close may copy the file, and the watch ends early only if the file grows, which this one never does.

**Left open.** No fix has been tried. It needs a busy disk, so it has no test that is expected to fail.
