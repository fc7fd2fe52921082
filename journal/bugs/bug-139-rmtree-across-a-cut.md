# B139: Python's `rmtree` failed after a loss, with "Cannot call rmtree on a symbolic link" (partly fixed)

**How it showed.** Ranks that removed a directory at each step were killed at random, and one of them ended with that exception.

**The cause.** `rmtree` compares a directory's `lstat` with the `fstat` of its descriptor. The cut had come between the two, and the rollback had made the
deleted directory again, with another inode number. Every restore of that snapshot would have failed likewise.

**The fix.** The last 32 directories that a rank has looked at by name keep their numbers in the restored rank, if the names still led to them at the cut. At first only the very
last did, and any other thread's call undid that.

**The tests** are `a_directory_keeps_its_inode_number_from_a_stat_before_the_cut_to_an_fstat_after_it` and
`a_directory_keeps_its_inode_number_though_other_calls_come_between_its_stat_and_the_cut` in `files`.

**The cost.** Up to 32 calls of `stat` before each cut, outside the pause.

**The second fix.** The list left every other directory, and every other process, with a new number. Now a record has the old number, and a restore writes each number that it gives out into the journal (`undo/src/numbers.rs`).
Every process of the job reads that table once, and `stat` and listings show the old number. That covers files which are made from a copy, and whatever comes from a snapshot. The kernel may give the old number to a new file,
which is then shown another one for good. The tests are in `restored_status.rs`, and a property test holds the table to one number for each file.

**Not chosen.** A list without a limit would cost a `stat` for each directory at each cut, and would not reach children.

**The third fix.** No journal knew of the directories that a spare has of its own. The inventory of a block's inputs now has the number and the time of birth of each directory that travels or lies in one,
and a block that arrives gives those to the copies (`agent/own_numbers.rs`). Outside such directories a process remembers every directory of a machine's own that it has looked at, and no longer only 32. Each costs a few calls before a cut.
The test is `a_spares_own_directories_have_the_numbers_and_the_times_of_birth_of_the_first_machines`. The longer list has none of its own.

**The fourth fix.** The inventory has the same for 4,096 input files, and for the other directories from which the job has read. Each cut notes the device that is shown for each mount point, and a restore gives it to whatever is mounted there (`rank/devices.rs`).
That reads the kernel's list of mounts once for each process and cut, outside the pause. It was not timed. The tests are `and_so_have_its_inputs_and_the_directories_from_which_the_job_has_read` and `a_disk_that_is_mounted_anew_keeps_its_device_number`.

**Left as it is.** A new process sees the spare's number for what the inventory lacks: further input files, a directory outside those that travel from which nothing was read, and all of a spare's disk if no directory travels.
To know every such number, a snapshot would have to list the whole disk. A device keeps its number only if the spare has a mount at the same point, and `stat` agrees with the list of mounts, which it does not for a subvolume of btrfs. A block that is packed beside
a stranger on one disk gets no numbers from its snapshot, since the two may have had the same.

**Found by:** not recorded.

**The rest** is shown by `a_directory_from_which_nothing_was_read_still_has_another_number_on_a_spare`. Putting every directory that the job has only looked at into the inventory has been proposed, and not tried.
