# B3510: The id of a process that had ended could reach a stranger after a restore (fixed)

A model found this by reading, while it mended the other uses of old ids. A wrapper's last `kill $helper`, for a helper that had long ended, killed whichever
of the user's processes had that id on the next machine. That could be the restored model itself. `ps -p $helper` found it too.

**Cause.** The table of ids has only the processes that are restored. Any other id went to the kernel as it was.

**Fix.** The leader's image holds the set of all ids that the rank's processes have had. After a restore, such an id finds nobody in signals or in `/proc`, unless
the kernel has given it to a new process of the job's.
When a restored process first uses an id that is not its rank's own, it adds the sets of the block's other ranks, since a script may have read the id from a file. A rank that has ended altogether by then has no set to add.
Reserving the ids instead would in time have given an alias to every process of a wrapper that polls.

**Test.** `the_id_of_a_process_that_had_ended_before_a_restore_reaches_no_stranger` and `nor_does_that_of_another_ranks_process` in `tests/tests/process/wrapper_habits.rs`.
