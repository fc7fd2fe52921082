# B2002: A write of memory that is left out fails, and does not crash (open)

**Found by** independent testing of the rank's runtime and MPI.

**How it shows.** By its own mistake, a program gives `fwrite` an array that is under `cutline_leave_out`, and ignores the result. The file is short, and the exit code is 0. 882756b8 has it too.

**Cause.** Such pages are only made inaccessible. The kernel's own use of them gives `EFAULT`, and no signal.

**Fix.** None has been tried. A file call that returns `EFAULT` for such pages could end the job.

**Test.** `open/b2002_write_of_left_out_memory_is_lost.py` among the known issues.
