# B81: Deleted restart files fill the disk, and no commit can free them (partly fixed)

**How it shows.** A model that replaces its restart files fills the disk with the deleted ones, and then waits for ever.

**The cause.** The journal keeps a deleted file until the next commit, and that commit needs room on the same disk.

**The fix.** What a snapshot notes on the job's disk goes into room that has been kept for it (`agent/room.rs`). The list of outputs, and the next list of
originals on an own disk, are filled with zeros to twice their size and 64 KiB more, and are overwritten in place. That is topped up before the ranks start
and after each commit. A reserve that is freed when needed would be taken by the waiting ranks. On a file server, the directories that a rank makes ahead of
a cut are done without.

**The test.** `deleted_files_that_fill_the_disk_do_not_keep_out_the_commit_that_frees_them`, in `crates/node/files/tests/disks`.

**What it cost.** 64 KiB and twice the list for each block and journal, and as much again on an own disk. Each snapshot reads its block's list.

**With `--dir` on the same disk,** the snapshot itself found no room. Its size is not known in advance, and keeping that much would double the store. So the snapshot comes earlier: a rank that has
deleted, replaced or emptied a file of 16 MiB or more, and larger than the room that is left, asks for a snapshot and waits for the commit (`rank/held_room.rs`). It gives up for good if that does not come in ten seconds,
not counting the writing. The test is `a_rank_is_saved_before_it_writes_a_restart_file_that_will_not_fit_beside_the_deleted_one` in `hangs.rs`.

**Many small files, and those that a child deletes,** count too. A rank and its descendants add up what they have deleted since the cut, and look at the disk at each 16 MiB. A rank with a child cannot be saved, so it asks when it has waited for the last.
The same test has both. That costs an early snapshot whenever the journal holds more for one rank than is free.

**Under `--interval off`** a rank asks for that snapshot only when it has really run out of room (B712). A job that cannot be saved is then refused. Any other wait for room stops the run with 2 after ten rank timeouts,
and the same command goes on once there is room. The tests are in `full_disks.rs`.

**Left open.** No snapshot is asked for if many ranks each delete less than 16 MiB, or if the child itself writes the successor. Under `--interval off` it comes too late for a `--dir` on the same disk.
Kept room does not help on a file system that never overwrites in place, such as ZFS or Btrfs, or if one interval's new paths exceed it. On an own disk, an input that the job has deleted needs room for its copy.

**Found by** the review of the rollback, at 493d1ef.
