# B3134: A driver that adopted orphans waited for the heir (fixed)

Independent testing of process trees, by a model, found this. A driver with `PR_SET_CHILD_SUBREAPER` that waited until it had no child never ended.

**Cause.** The heir became its child when the model exited. The kernel gives every adopted process `SIGCHLD` as its exit signal, so it cannot be kept from `wait` as an image's writer is.

**Fix.** A wait for any child gives `ECHILD` if the caller adopts orphans and has no child but cutline's own.

**Test.** `a_driver_that_adopts_orphans_runs_out_of_children` in `tests/tests/process/wrapper_habits.rs`.
