# B314: Ranks that held one deleted directory open no longer shared it after a restore

**How it showed.** In `files_at_random`, with seed 910959, three ranks held a deleted directory open. One made it read-only with `fchmod`, and
another's `fsetxattr` then succeeded, where the plain run's is denied. Seed 1 differed at such a call too, after a loss near step 70.

**The cause.** A deleted directory has no name by which a second process could open it. So each restored rank made and deleted one of its own.

**The fix.** They all open it under one name in the journal, and remove that when they are told to run, which is when all have been loaded.

**The test.** `ranks_that_hold_one_deleted_directory_still_share_it_after_a_restore` in `tests/tests/files/habits.rs`. Without the fix it fails.

**A deleted working directory** was still made for each rank, since `..` has to lead to its old parent. It also lost its mode, and making it moved that parent's time.
Now the first rank that is in it moves the common directory to its old place, deletes it there and sets the parent's time back. Ranks that are loaded later reach it
through that rank's descriptor in `/proc`. A snapshot is given up if the mode of a deleted directory changes between two ranks' cuts.
The test is `ranks_whose_working_directory_is_deleted_still_share_it_after_a_restore`; without the fix it fails. Giving up the snapshot has no test.

**What it cost.** Nothing. **Limits.** If the journal is on another file system, the directory cannot be moved. The ranks that are in it then share one, but a rank that only
holds it open, and is loaded before them, has another.

**Found by** `files_at_random`, run with other seeds or faults than the test suite's.

That case now stops the restore: once all ranks are loaded, one that holds the directory compares it with the one that was offered. Giving the snapshot up instead would need one rank to know what the others hold.
