# B1470: Two ranks are told that they have won one rename (fixed)

**Found by** the check of the record against the promises.

**How it showed.** Ranks claimed tasks by `rename("task.N", "taken.N")`. With no fault and no snapshot, up to 2,035 tasks of 2,000 were done, and the job ended with 0.

**Cause.** `rename` looks at the source, and then at the target. If another rank's rename came in between, both looks found one file. That was taken for two names of it, for which the kernel does nothing and returns 0.

**Fix.** That answer is given only for one entry, or for a file that has a second name and is still at the source. Otherwise the call looks again.
Where case is ignored, one entry has several spellings and would be looked at for ever, so the thousandth look in a row is believed.

**Cost.** None for a rename whose target is free or another file.

**Left as it is.** A file that has a further name, and is renamed there and back between three looks, still deceives it.

**Test.** `of_the_ranks_that_race_to_rename_a_file_one_wins`.
