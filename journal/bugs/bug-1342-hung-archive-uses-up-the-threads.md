# B1342: A hung archive uses up the coordinator's threads (fixed)

**Found by** independent testing of file servers' errors.

**How it showed.** After the archive had hung for a quarter of an hour, the job did not finish when its program ended.

**Cause.** The coordinator looks at the archive every few seconds, to see whether another run has taken it over. It gave each look up after a second, but the thread stayed stuck,
until the pool for all of the node's blocking work was empty.

**Fix.** At most 16 such looks are under way, and as many among the job's files. A further one counts as unanswered at once.

**Cost.** None: while so many are stuck, another would be too.

**Test.** `looks_at_an_archive_that_hangs_leave_the_node_its_threads`. The case that found it takes 16 minutes, and was not run again.
