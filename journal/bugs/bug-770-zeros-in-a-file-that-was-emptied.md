# B770: A rollback put zeros into a file that another program had emptied

**How it showed.** While a test for [B710](bug-710-unwritten-log-emptied.md) was being written. The job had an old file of nine bytes open for writing, not for appending, and had not written to it
by the snapshot. Another program emptied it, the job wrote `new\n`, and a rank was killed. The run ended with 0 and no warning, and the file had five zero bytes after that line.

**Cause.** The file's record had its size at the snapshot. The first write saved the old bytes up to that size, and took zeros for those that were no longer there. The rollback found them all, and put them back.

**Fix.** B710's rule now holds up to the job's first write: such a file is whatever others have made of it. A process that finds it shorter at its first change notes that. The rollback goes by the
greatest size that any process has found at its own first change, so what the job itself has cut off still comes back (`before_first_change`).
After a power cut the notes prove nothing. So the missing bytes are no longer saved as zeros either, and a rollback that needs them stops with 65, as in B710.

**Tests.** In `security.rs`: `a_file_that_is_emptied_from_outside_before_the_jobs_first_write_gets_no_zeros_from_a_rollback`, `nor_does_it_after_a_power_cut_which_stops_the_job`, and `one_that_another_rank_has_emptied_gets_its_old_bytes_back`, which guards against
going too far and passed before too.

**Cost.** One `stat` at the first write over such a file's old bytes. The stop after a power cut also meets a job that would in time have written over all the zeros.

**Found by** a developer, while writing a test for B710.
