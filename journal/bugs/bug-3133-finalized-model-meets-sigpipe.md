# B3133: A finalized model that met SIGPIPE failed the job (fixed)

Independent testing of process trees, by a model, found this. `./model | head`, or `timeout`, after `MPI_Finalize` gave 1 and blamed a missing `MPI_Finalize`.

**Cause.** Only an exit left an heir. A model that died of a signal took the rank's channels with it.

**Fix.** After `MPI_Finalize`, the default action of SIGPIPE and SIGTERM in a wrapper's model leaves the heir first, and then dies of the same signal.

**Test.** `a_model_that_is_done_with_mpi_may_be_ended_by_its_wrappers_signal` in `tests/tests/process/wrapper_habits.rs`.
