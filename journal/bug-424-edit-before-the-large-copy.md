# B424: An edit of a large output before its copy is done makes the next loss fatal (open)

**How it shows.** A large output was open at the snapshot. The job closes it, and a script edits it in place at once. A loss before the next commit then stops the run with 65.

**The cause.** The journal keeps such a file by a hard link until a [copy in the background](large-outputs.md) has taken the link's place. An edit that comes first destroys the only version of the bytes that the snapshot needs.

**Not fixed.** No new fix has been tried. The window closes only if the job's `close` waits for the copy, which for large files was [weighed and rejected](large-outputs.md). A script that takes only [settled](../docs/finished-output.md) files is safe.

The run is no longer lost: it goes on with `--exclude` ([B1184](bug-1184-rotated-log-loses-the-run.md)).

**The test.** `limits/b424_edit_before_the_large_copy_ends_the_run.py`, which is expected to fail.

**Found by:** not recorded.
