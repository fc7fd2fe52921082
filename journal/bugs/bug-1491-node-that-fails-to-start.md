# B1491: An I/O error while local nodes start leaves the command waiting (fixed)

**Found by** independent testing with a disk that fails for a moment.

**How it showed.** After 1.5 s of `EIO`, the command said "every node is gone", and neither ran nor returned.

**Cause.** A node printed its error and exited, so the launcher took it for one that somebody had killed.

**Fix.** The node tells the launcher of its error. If it is the last to go, the command ends with that error's code, which is 69 for an I/O error. The cost is that this error is printed twice.

**Test.** `a_command_returns_69_if_a_disk_error_keeps_all_its_nodes_from_starting`, in `one_node_jobs.rs`.

**If only some nodes failed,** the others waited for them. Until ranks have started, the launcher now starts such a node again, after 2 s and then twice as long each time, up to a minute. With `--wait` the command gives up as before.
A lasting error is printed at each try. The test is `tests/known-issues/fixed/b1491_node_that_fails_to_start_is_waited_for.py`.
