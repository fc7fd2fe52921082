# B1321, B1322, B1323: A lock of `flock` was forgotten while it was held (fixed)

**Found by** independent testing of the clients.

**How it showed.**
- B1322, with no failure: a rank locked a large file, read it through a second descriptor, and emptied it. The lock was gone, another rank read the empty file, and the job ended with 0 and a wrong total.
- B1321: with a second of skew, a snapshot was committed in which two ranks held one lock. No restore from it could succeed. An excluded file did the same.
- B1323: a lock that a wrapper had taken before `exec` did not come back after a restore.

**Cause.** Whether a file was locked was guessed from this process's own calls, by the rule of `fcntl`, under which closing any descriptor ends the lock. A lock of `flock` belongs to its descriptor, and outlasts `exec` and the child that took it.
And the locks of excluded files were restored, but not put in order with the cut.

**Fix.** The kernel is asked which locks a descriptor has (`locks::held_by`): at a close, before a file is exchanged for an empty one, and at a cut. The flag that spares all other programs this is now shared with the rank's children.
An excluded file's locks are ordered in the shared journal.

**Options.** Asking at every cut, with no flag, would lengthen the pause of a rank with many open files.

**What failed on the way.** The first fix kept a descriptor of ours for each excluded file that was locked, so forty of them stopped all commits under a limit of 1,024 (B1360, found by an independent attack on it). After a restore they still get one each, as in B1172.

**What is left.** Where machines share no journal, the locks of an excluded file on a file server are ordered only within each machine. That was not run.

**Cost.** Once a rank has locked anything, each close of a file reads one file in `/proc`. It was not timed.

**Tests.** Those of `tests/tests/files/locks.rs`, and `a_lock_that_passes_to_a_rank_that_has_not_cut_has_one_holder_in_the_snapshot`.
