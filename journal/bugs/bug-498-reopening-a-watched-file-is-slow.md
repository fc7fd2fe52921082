# B498: After a restore, ranks that reopen one file for every record were slow on a busy disk

**How it showed.** `ranks_that_write_separate_records_of_one_file_never_cost_a_snapshot` took 12 to 57 s. On a saturated disk it ran out of its 180 s, while it was still making a step a second.

**Cause.** The watch on that file ([B1](bug-001-archiver-takes-half-a-file.md)) ended early only if the file grew, which this one never does. So for an hour each record took the mark's lock
five times and wrote the mark anew at least twice, and a close copied the file. A mark is a symbolic link that is long enough to take a block, and on an ext4 that is mounted with `discard` and has no
journal, replacing one took five to ten times as long as replacing a short one.

**Fix.**

- The job has also gone further than the lost work when it has closed the file more often. The watch ends at the seventeenth such close. The first few may be a `chmod` of a file that a script had
  seen whole. After a power cut, which takes the notes of the last closes, it allows for 1,024.
- Until then, the counts that change with each open and close are in a link of their own, which is short enough for the inode.
- A call that finds the job's file under its name takes no lock. Only a first write and its close do.

**Tests.** `the_watch_ends_when_the_job_goes_on_in_a_file_that_does_not_grow` and `an_open_and_a_close_write_no_link_that_takes_a_block`, in `crates/node/undo/src/watch/tests.rs`.
The test that showed it is unchanged. With the fix it took 27 to 39 s on a busy disk, with four times as many processes ready to run as there were cores.

**What it cost.** After a power cut, a file of fixed length whose lost notes had over 1,024 closes is not watched to its end. The restore names it.

**Found by** the test suite.
