# B3109: `MPI_Abort` with 0 skipped the last pass and the deferred commands (fixed)

Independent testing of the core with a record of clients' requests, by a model, found this. The job returned 0, and left the script running.

**Cause.** It took the path of a failure.

**Fix.** The ranks are killed and count as having exited, and the job ends in the usual way.

**Test.** `mpi_abort_with_0_leads_to_the_last_pass_and_the_last_commands`.
