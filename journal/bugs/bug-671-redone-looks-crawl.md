# B671: Redone work crawled through a directory with many files

**How it showed.** A rank looked at 10,000 files away from its working directory, which took 0.5 s. Redone after a loss, it took 32 s.

**The cause.** Since the fix of [B21](bug-021-redone-work-reads-other-inputs.md), each such look asks whether the lost work has kept looking for anything in that directory. It went
through all of the directory's entries in the log to find out.

**The fix.** Those directories are collected once. The looks are now redone in 0.4 s.

**The test** is `looks_at_many_files_away_from_the_inputs_are_redone_at_a_cost_like_that_of_the_lost_work`, in `redone_inputs`. It compares processor time, which was 150 times that of the lost work.

**Cost.** Their paths are kept in the rank's memory.

**Found by:** not recorded.
