# B3524: A plain Fortran `open` reads the lost work's log (open)

**Found by** independent testing of the fixes to the job's own log.

**How it showed.** A helper found a line of the lost work and packed half a file, with exit code 0. The release is wrong too, but warns.

**Cause.** gfortran opens for reading and writing, and only an open for reading gets a view.

**Fix.** None yet. Such an open could get the view too, and be led to the real file at its first write.

**Test.** `open/b3524_fortran_reads_the_lost_works_log.py`.
