# B1504, B1505: Proving whose a descriptor is holds a rank up, or closes another thread's (fixed, never released)

**Found by** independent testing of the fix of [B1029](bug-1029-program-closes-our-descriptor.md).

**B1504.** After one `subprocess.run`, each `fcntl` of a Python rank waited for the checkpointer's round, for seconds in all. The `close_range` of the `vfork` child had taken the parent's descriptors off the list,
and a proof was not remembered. Now it is, and a child leaves the list alone. That costs a `getpid` for each `close`.

**B1505.** Of a million `dup2` calls by two threads onto the two lowest free numbers, some fifty were undone. The `eventfd` by which one thread takes its number first had the other's, which passed for the program's.
Such a moment now counts like the checkpointer's work.

**Tests.** `a_descriptor_is_proved_once_and_a_childs_close_does_not_undo_that` and `one_threads_dup2_leaves_another_threads_free_number_alone`.
