# B1115: Committed output keeps the lines of work that is given up (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** With `--output committed`, a job that went back with `--from 1` had 130 lines in its log for 100 steps.

**Cause.** Lines are printed at the newest commit. Only `--step-back` was refused with the option.

**Fix.** `--from N` is refused with it too, before anything is changed, unless the job has gone back there already.

**Options.** Printing at the settled point would hold every line back for the hours that the archive's history reaches.

**`--from archive`** with an archive that was behind did the same. The job script always passes it, so a refusal would stop a requeued job that nobody attends.
Instead a job with an archive prints a commit's lines once the archive's note names it, also after a restore from a newer commit.

**Cost.** To go back, leave `--output committed` out for that command. With an archive the log lags by the archiving too, and stands still while the archive is full or hangs.

**Test.** `a_later_allocation_goes_back_to_an_older_snapshot_of_the_archive_with_its_files`, and `tests/known-issues/fixed/b1115_archive_that_is_behind_repeats_committed_lines.py`.
