# B314: Ranks that held one deleted directory open no longer shared it after a restore

**How it showed.** In `files_at_random`, with seed 910959, three ranks held a deleted directory open. One made it read-only with `fchmod`, and
another's `fsetxattr` then succeeded, where the plain run's is denied. Seed 1 differed at such a call too, after a loss near step 70.

**The cause.** A deleted directory has no name by which a second process could open it. So each restored rank made and deleted one of its own.

**The fix.** They all open it under one name in the journal, and remove that when they are told to run, which is when all have been loaded.

**The test.** `ranks_that_hold_one_deleted_directory_still_share_it_after_a_restore` in `tests/tests/files.rs`. Without the fix it fails.

**What it cost.** Nothing. **Left open.** A deleted *working* directory is still made for each rank, since `..` has to lead to its old parent.
If its mode changes between two ranks' cuts, the rank that is loaded last decides.
