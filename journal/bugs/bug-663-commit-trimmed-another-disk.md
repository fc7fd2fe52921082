# B663: A slow commit dropped the undo records of a disk that had just taken its own disk's place

**How it showed.** Once, on a saturated disk, `files_at_random::on_machines_own_disks` printed other sums after a restore, and then stopped with 65 at a file
"which was not there on that machine". With a delay of 250 ms in the commit, four runs of five failed for such stale files.

**Cause.** At a commit a node looks whether an own disk has a part in the snapshot, waits for a sync, and drops the earlier records. It went by the path each time. The test
brings an old disk back under a path that a living node has too, and that disk lost the records with which it was to be cleaned.

**Fix.** The commit works through a descriptor of the journal. With the same delay five runs of five passed.

**Test.** `io_errors::a_commit_that_is_slow_drops_no_records_on_a_disk_that_has_taken_the_place_of_its_own`.

**Cost.** None.

**Found by** the test suite under load.
