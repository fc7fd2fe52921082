# B3561: A command whose work was committed ran again on a spare (fixed)

Independent testing of the fixes of scripts and deferred commands, by a model, found this. On own disks with an archive, a month was appended twice, and the job returned 0.

**Cause.** The call counted only once the archive had the snapshot, and until then only the dead node knew that it had run.

**Fix.** A piece that has the work of a command lacks its call.

**Test.** `it_lacks_a_call_whose_work_it_has`.
