# B3207: A command's removal of a listed directory stopped the next restore (fixed)

Independent testing of the job's files, by a model, found this. The job stopped with 65, and blamed another program.

**Cause.** Redone work could not open a directory that the lost work had listed.

**Fix.** Once a script has asked, redone work finds such a directory gone. Under `mpirun` it would have gone at the call.

**Test.** `a_directory_that_a_command_has_sent_off_does_not_stop_redone_work`.
