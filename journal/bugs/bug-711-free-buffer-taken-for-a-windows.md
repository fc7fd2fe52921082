# B711: A free buffer of Open MPI's could pass for a window's

**How it showed.** By reading the fix of B56 against Open MPI's sources. It has not been seen in a job.

**Cause.** The search for a window's buffer runs on past the end of its module, and took any buffer that held the module's address anywhere. Open MPI does not clear
a new buffer, and leaves that address in one that a thread has taken in vain. So a window that had no buffer could give back one that was free already. The list would then lead to itself, and hand
the same buffer to several windows.

**Fix.** The address must be in the field that is meant for it, and the buffer must be on no list. Taking an item from a list clears its link, in 4.0, 4.1 and 5.0. The mark is set by an atomic
exchange from that, so no two calls can claim one buffer.

**Test.** `a_free_buffer_that_happens_to_hold_the_modules_address_is_left_on_its_list` in `errata/window_buffers.rs`, on made-up structures.

**Cost.** None.

**Found by** a tester who attacked the fixes to the ranks.
