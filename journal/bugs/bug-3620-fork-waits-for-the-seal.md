# B3620: A `fork` waited for all of the checkpointer's work on files (fixed)

**Found by** timing the fix of [B3110](bug-3110-child-keeps-our-descriptor.md) against the release, which does not have this bug.

**How it showed.** A rank with 2,000 open files that forked during a snapshot stood still for 0.6 to 1.2 s.

**Cause.** A `fork` is made only while our threads rest, and the checkpointer rested only between rounds. One round checks and pins every open file, and syncs the records.

**Fix.** If somebody waits, the checkpointer rests between two files, once it has worked for 4 ms. It also rests during the syncs of its records and of the program's writes to a file server.

**Left.** A `fork` still waits for the work on one file, and for the sync of the notes of reads, which few snapshots need.

**Test.** `a_fork_waits_neither_for_the_end_of_a_long_task_nor_for_a_sync`. It covers the mechanism, and not each place that uses it.
