# B896: A restarted script stops at a finished segment, if its segments have only archives of their own

**How it showed.** Each segment had `--once` and its own `--archive`, as the manual allows. Once the second was unfinished, the first stopped with 2, and the script never came to resume the second.

**Cause.** The job in `--dir` was compared with the command before the archive's finished note was heeded.

**Fix.** With `--once`, a finished note of the same command gives the exit code at once, if `--dir` holds an unfinished job that has another archive. That job is left as it is.

**Test.** `a_restarted_script_gets_past_a_segment_whose_archive_alone_says_that_it_is_done`, in `tests/tests/cluster/identity.rs`.

**Cost.** None.

**Found by** an independent tester.
