# B3025, B3300, B3304, B3308: Old paths that were not translated (fixed)

**Found by** a review of the design. A copy wrote into its original through `/proc`. Tests after public bug reports did the same by `ln -sr` and by a pointer file in the next segment, and a moved script lost its interpreter.

**Cause.** The translation ended at `/proc`, at the kernel's own look-ups and with the job, and gave one directory two real names.

**Fix.** No path is translated any more. The kernel leads [the old name](../old-names.md) to the run, or the resume is refused. A note keeps the name for the directory's later jobs.

**Test.** `members_reach_only_their_own_files_by_any_way_and_so_does_their_next_job` in `tests/tests/lifecycle/moving.rs`.
