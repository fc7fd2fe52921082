# B1491: An I/O error while local nodes start leaves the command waiting (partly fixed)

**Found by** independent testing with a disk that fails for a moment.

**How it showed.** After 1.5 s of `EIO`, the command said "every node is gone", and neither ran nor returned.

**Cause.** A node printed its error and exited, so the launcher took it for one that somebody had killed.

**Fix.** The node tells the launcher of its error. If it is the last to go, the command ends with that error's code, which is 69 for an I/O error. The cost is that this error is printed twice.

**Test.** `a_command_returns_69_if_a_disk_error_keeps_all_its_nodes_from_starting`, in `one_node_jobs.rs`.

**Still open.** If only some nodes fail, and too few remain, those wait with a warning. Starting the failed ones again has not been tried.
The case is `b1491_node_that_fails_to_start_is_waited_for.py`.
