# B805: A node that a test had frozen at a fault point ran on past it

**How it showed.** On busy cores, `an_input_that_is_younger_than_the_job_and_is_replaced_while_it_is_first_saved_is_never_read_in_its_new_version` failed once in 60 runs. The node
had pinned the input, although it was to be frozen before that. The case of [B20](bug-020-settled-list-missing.md) held in 2 runs of 9, most likely for the same reason.

**Cause.** The fault sends `SIGSTOP` to the node's process group. Linux wakes the main thread for that, and stops the others only when that one has got a core. Four of the points are
reached in other threads. At `files_saved` the input had been pinned in 3 freezes of 40. A release build has no such faults.

**Fix.** The thread then changes its signal mask and changes it back, which makes the kernel give it the signal at once. None of 80 freezes came late. The tests that use these points are unchanged.
B20's case had a second race, in which the coordinator froze before it had told the other host of the end. It now freezes that host, and showed its bug 40 times of 40.

**Test.** `the_thread_that_freezes_a_node_goes_no_further` in `crates/node/agent/src/fault.rs`.

**Cost.** None.

**Found by** the test suite under load.
