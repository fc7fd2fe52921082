# B1162: After a loss, the job's own link shows the future (fixed)

**Who found it.** Independent testing of a job that is alone with its files.

**How it showed.** `forcing.nc` leads to `current/sst.nc`. The job asks its size, points `current` at the next month, and reads it. After a loss the redone `stat` gave the next month's size, with exit code 0.

**Cause.** Whether the job had changed a name on the way was asked of the path as it was spelled and as it was finally resolved. `current` is in neither. So the change passed for a script's,
and a look shows the file that the next open is going to find.

**Fix.** `steps_to` resolves a path hop by hop, and `Own::has_changed_way` asks about each name that it passes. The first version excused too much: see [B1361](bug-1361-own-link-turns-the-replay-off.md).

**Not taken.** A look could go by its own note alone. But a rank that polls by the clock is out of step with its lost work, and would then be told one size and read another.

**Cost.** One `readlink` for each name on the way, in redone work that finds something else than the lost work did.

**Test.** `a_link_behind_a_link_that_the_job_has_moved_does_not_show_the_future`.
