# B3307: A `ps` that a cut had interrupted missed the model (fixed)

Independent testing of the public interface, by a model, found this. `while ps -p $model` ended at a resume on a machine with lower ids, and the job returned 0.

**Cause.** A place in the listing of `/proc` is one of the kernel's ids. A process that came back on the other side of that place was missed, or listed twice.

**Fix.** The listing is read whole when it is begun, and handed out from memory by the code that does so for other directories.

**Test.** `a_listing_of_proc_that_a_restore_interrupts_has_each_process_once` in `tests/tests/process/wrapper_habits.rs`.
