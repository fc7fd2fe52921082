# B3602: Just after a commit, half removed records pass for a reused inode number (fixed)

**Found by** `a_rank_comes_back_in_the_directories_that_another_machine_has_renamed`, which failed once.

**How it showed.** On MooseFS, a rank wrote in a directory that another had renamed before the last commit. The job ended with 2, saying that the directory had another's inode number.

**Cause,** by reading. The check went through the records of all epochs, also those that the commit was just removing. It could find the old name's record, and miss the new name's.

**Fix.** Records below the journal's floor do not count.

**Test.** That one, which meets the race only rarely. It has not been forced.
