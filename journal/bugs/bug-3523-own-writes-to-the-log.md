# B3523: The job does not read back what it has itself written to its log (fixed)

**Found by** independent testing of the fixes to the job's own log.

**How it showed.** A script never found its own note in the log, and packed each file on every pass.

**Cause.** Writes went to the real file, and reads to the view.

**Fix.** Once the journal shows that the job has written to the file, it is an output like any other, and has no view.

**Test.** `fixed/b3523_job_does_not_read_back_what_it_did_to_its_log.py`.
