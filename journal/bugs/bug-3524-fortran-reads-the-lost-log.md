# B3524: A plain Fortran `open` reads the lost work's log (fixed)

**Found by** independent testing of the fixes to the job's own log.

**How it showed.** A helper found a line of the lost work and packed half a file, with exit code 0. The release is wrong too, but warns.

**Cause.** gfortran opens for reading and writing, and only an open for reading gets a view.

**Fix.** Such an open gets the view too, for reading only. The first write then fails, so the descriptor is given the real file and the write is made again. See [the design](../the-jobs-own-log.md#opened-for-writing-too).

**Test.** `fixed/b3524_fortran_reads_the_lost_works_log.py`, and `fixed/b3524_log_is_written_through_its_view.py` for the writes.
