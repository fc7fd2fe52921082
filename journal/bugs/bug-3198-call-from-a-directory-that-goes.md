# B3198: A call from a directory that the script then removed never ran (fixed)

Independent testing of the job's files, by a model, found this. The job warned, and returned 0.

**Cause.** The command could not be started in its directory.

**Fix.** It starts in an empty directory at the same depth. If it fails there, its node returns 65. A start that fails for want of processes or memory is tried again.

**Test.** The test in `after_commit/place.rs`, and that of B3193.
