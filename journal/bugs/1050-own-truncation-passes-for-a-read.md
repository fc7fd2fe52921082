# B1050: The job's own truncation passed for a script's read

**How it showed.** `with_the_journal_on_another_file_system` found a spare copy, `a.made-again-10`, in 3 of about 25 runs. The program listed that directory, so its result differed from a plain run's.

**Cause.** For an `open` with `O_RDONLY | O_TRUNC`, cutline truncates the file and then sets its times, and it set the time of access too. On a file that is being made again, that is how a script's read shows.
Our first guess was the rollback's own reads, and a test of eighteen such cases showed nothing. Logging every moved time of access did: it equalled the time of modification, in 6 runs of 7.

**Fix.** Only the time of modification is set. The same log then stayed empty in 7 runs. The test is `nor_for_the_jobs_read_only_open_that_empties_it`.

**Left open (B1051).** A copy that a real script has caused also lies in the job's directory while the job runs, and a program that lists that directory sees it. Keeping such copies only with the kept files would cure that.
