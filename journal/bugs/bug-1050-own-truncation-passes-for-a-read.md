# B1050: The job's own truncation passes for a script's read (fixed)

**Found by** the project's test `with_the_journal_on_another_file_system`.

**How it showed.** In 3 of about 25 runs there was a spare copy, `a.made-again-10`. The program listed that directory, so its result differed from a plain run's.

**Cause.** For an `open` with `O_RDONLY | O_TRUNC`, cutline truncates the file and then sets its times, and it set the time of access too. On a file that is being made again, that is how a script's read shows.

**A wrong guess** was the rollback's own reads, and a test of eighteen such cases showed nothing. Logging every moved time of access did: it equalled the time of modification, in 6 runs of 7.

**Fix.** Only the time of modification is set. The kernel allows that only to the file's owner, so a colleague's file still gets both. It costs nothing.

**Test.** `nor_for_the_jobs_read_only_open_that_empties_it`.
