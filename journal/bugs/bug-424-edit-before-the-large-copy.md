# B424: An edit of a large output before its copy is done makes the next loss fatal (fixed, or a stop with a cure)

**How it showed.** A large output was open at the snapshot. The job closed it, and a script edited it in place at once. A loss before the next commit then stopped the run with 65, and `--if-taken redo` was no cure.

**Cause.** The journal kept such a file by a hard link until a [copy in the background](../large-outputs.md) had taken the link's place. An edit that came first destroyed the only version of the bytes that the snapshot needs.

**Fix.** The rank makes that copy before its `close` goes ahead (`recorder/large_copy.rs`). Each 4 MiB is an operation of its own, so a cut waits for no more than one. A cut makes the copy begin again, and a second one leaves it to the agent.

**Not chosen.** The rank could wait for its agent's copy, but would not know when that has been given up. To wait at every `close` would copy a file that is opened anew for each record once in each interval, in the foreground.

**Cost, not timed.** Such a `close` takes as long as a synced copy of the file's bytes at the snapshot, once for each file. It adds to the pause if a snapshot is open.

**What remains is a stop.** The agent still makes the copy of a file that had over 4 GiB, or that was not open at the cut. If an edit comes first, the old bytes are gone. The run stops and names the file, and `--exclude` accepts the edit
([B1184](bug-1184-rotated-log-loses-the-run.md)). That rollback still takes the lost work's record out, which `b424_edit_of_a_reopened_large_file.py` checks. Later ones leave the file alone for as long as the option is given.

**Test.** `b424_edit_before_the_large_copy_ends_the_run.py`. It now gives `--if-taken redo`, without which [any such edit](bug-1030-correction-in-place.md) stops the run once.

**Found by:** not recorded.
