# B82: A read-only or full disk gave exit code 2, or stalled a rank

**How it showed.** A spare whose disk had gone read-only returned 2 at the end of a good run, and so did a resume on a
full disk. Scripts take 2 as final. On a read-only disk a rank blocked for good after 64 MB of output, with spares idle.

**The cause.** Those errors fell into the class of bad usage. A rank's log took a read-only disk for a full one, and waited for room.

**The fix.** In cutline's own work, a full or read-only disk gives 69. A log that meets a read-only disk has failed, so the
rank is restored, and the second time on a spare. A log that could not be created is tried again before its rank has to wait.

**The tests.** `a_disk_that_is_full_or_read_only_at_the_start_is_not_called_bad_usage` and
`a_node_whose_logs_have_gone_read_only_does_not_hold_its_rank` in `tests/tests/cluster/hangs.rs`.

**What it cost.** Nothing.

**Found by** the review of hangs and the check of the promises, at 493d1ef.
