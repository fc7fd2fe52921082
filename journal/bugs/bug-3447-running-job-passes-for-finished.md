# B3447: With a full archive, a running job passes for finished (fixed)

**Found by** independent testing of the operator's commands.

**How it showed.** A command was run again with an archive that was full by then. Asked by the archive, `files --settled` listed half-written files.

**Cause.** The last job's note stays until the new one writes its own, and the commands read only that.

**Fix.** A run that has no room for its note or its claim leaves a name. Beside such a name, the commands answer nothing from a note of a job that has ended.

**Test.** `the_end_of_one_job_does_not_stand_for_a_later_one_without_a_note`, and `tests/known-issues/fixed/b3447_full_archive_passes_a_running_job_for_finished.py`. The first reproducer expected `status` to show the new job, of which the archive has no record. This one accepts the refusal.
