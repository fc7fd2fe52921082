# B103: A machine that came back with an old disk kept stale restart files

**How it showed.** The chaos test `files_on_the_machines_own_disks_follow_their_ranks_and_leave_nothing_behind` failed about 1 run
in 37. The job ended with 0, and the machine that had been given an old disk still had `restart.2.4`. It warned that "its undo journal was
deleted, wholly or in part".

**The cause.** Nothing had been deleted. The old disk is a `cp -a` of a machine at work, as any backup is. If `cp` reads the records before a
rank adds one, and the notes after it, the copy's notes list a record that the copy lacks. The rollback then rightly refuses to go on. At the
end of the job the machine removed only what a snapshot had listed, and so kept the files that were made after its last commit.

To prove that, a rank rotated restart files while `cp -a` copied its directory, and the copy was then cleared up. Three copies of 150 gave
this very message, and kept one restart file. Another failure with the same message, in `files_at_random on_machines_own_disks`, had no backup
in it and so had another cause; see [files-travelling-again](../files-travelling-again.md#the-machine-that-was-wrongly-refused).

**The fix.** When the last rollback of a directory that no block uses any more fails, the names that the surviving records call new are cleared
all the same. What the job made is deleted, and anything else is set aside. The warning stays. In 600 further copies 34 had such a journal.

**The test.** `a_disk_whose_journal_lacks_its_last_records_is_still_cleared_of_old_results_at_the_end`, in `crates/node/files/tests/disks`.

**What it cost.** Nothing. The same experiment found [B114](bug-114-backup-across-a-commit.md).

**Found by** the test suite.
