# B497: A rank's look at its own entry in `/proc` failed across a restore

**How it showed.** `remembered_ids_names_and_limits_stay_good` failed now and then: `access("/proc/PID/status")` gave `ENOENT`, and the program ended with 1.

**Cause.** The id in such a path is turned into the kernel's before the call. A cut could fall between the two, and the restored rank then asked for a process that was no more.

**Fix.** The path is translated again after the call, and if it now comes out otherwise, the call is made again. An `open` that has succeeded is not.

**Test.** `a_look_at_the_ranks_entry_in_proc_may_be_cut_in_the_middle`, in `process_habits.rs`. It failed four times of four without the fix.

**Cost.** Each call that looks at a path compares its first bytes once more.

**Found by** the test suite.
