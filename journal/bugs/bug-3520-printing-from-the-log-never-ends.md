# B3520: A job that prints what it reads from its own log never ends (fixed)

**Found by** independent testing of the fixes to the job's own log.

**How it showed.** A summary by `grep WARNING run.log` met each line that it had just printed.

**Cause.** Every read at the end of a view brought the view up to date, and read again.

**Fix.** Lines that have come within the last 100 ms are followed by one real end of file. A launcher has such a delay too.

**Test.** `fixed/b3520_printing_from_the_own_log_never_ends.py`.
