# B649: A colleague's line in a restored log made the next restore stop for good

**How it showed.** In the extended promise check, seed 52137, the job and a colleague appended to one log. After a power cut and a resume, the colleague added a line before the job did, and a rank was
killed. That restore, and every later try, stopped with "was edited in place", though no byte of the snapshot had been touched.

**Cause.** A rollback records each file that it has restored, so that a script cannot take it. Until the job's next append no note says that this one is a log, so the next rollback took any change for an
edit. With a copy it set the whole log aside, and without one it stopped. After a power cut, and for a large log, there is no copy.

**Fix.** For a log, and after a power cut for any file whose notes are missing, the rollback also records the size and a hash of the first and last 64 KiB. If the job has not changed the file since, it has
grown, and those are the same, the new bytes are a colleague's lines, and stay.

**Test.** `a_colleague_may_append_to_a_restored_log_before_the_job_does_however_often_it_is_restored_again`, in `crates/node/files/tests/power_cuts`.

**Cost.** Two reads and a record for each such file. An edit in the middle of such a file that also lengthens it passes for an append, as it does once the job has written to a log.

**Found by** the check of the promises.
