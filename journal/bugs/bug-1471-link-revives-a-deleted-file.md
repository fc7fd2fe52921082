# B1471: `link` succeeds on a file that another rank has deleted (fixed)

**Found by** the check of the record against the promises.

**How it showed.** Ranks claimed a task by `link(task, busy)`, and the winner deleted both names. With no fault, up to 2,138 tasks of 2,000 were done, and the job ended with 0.

**Cause.** The source is opened first, and linked later by its descriptor. The journal's pin kept the file alive in between, so the kernel did not refuse.

**Fix.** The source is looked up once more just before the call, while the rank has the turn at the new name. If it has gone or is another file, the call begins again.

**Not taken.** Linking by name could link another file than the one that has been recorded.

**Cost.** One more open for each `link`.

**Test.** `no_rank_links_a_file_that_another_has_just_deleted`.
