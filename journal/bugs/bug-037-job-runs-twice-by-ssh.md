# B37: By ssh, a break near the end ran the whole job twice

**How it showed.** The command was cut off from its hosts while the program ended. When it called them again, or was typed again, they ran the job
once more, and it returned 0 with every line of its history doubled.

**Cause.** A host removed its directory before it sent the job's last record, so the end was written down nowhere.

**Fix.** The host sends the record first, and removes the directory only when the command answers that the record is on its disk. Otherwise the next
call finds the finished job, and returns its code.

**Test.** `hosts_that_end_the_job_unheard_do_not_run_it_again`, in `tests/tests/cluster/identity.rs`.

**Cost.** After such a break a directory with the record and the logs may stay on a host, until the next run from the same `--dir`.

**The first fix left a gap.** Lines that broke after that answer, but before the farewell, were called again. Their hosts had nothing left, and ran the
job once more. A host that has been given the answer is now not called again. The test is
`hosts_whose_lines_break_after_they_have_cleared_up_do_not_run_the_job_again`.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.
