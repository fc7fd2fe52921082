# B78: SIGTERM waited for ever if nothing could commit, or just after the start

**How it showed.** With too few nodes for two copies, or with a rank's child in the way, the job was still running eleven
minutes after SIGTERM. Under Slurm the time limit would have killed it, and nothing would have requeued it. And a SIGTERM
in the first quarter of a second left the local command waiting at `every node is gone`.

**The cause.** A suspension needed a newer commit, however long that took. The local command did not remember that it had
been told to suspend.

**The fix.** After a minute, in which the writing of a snapshot does not count, the job suspends on its last commit and
says so. Nor does it wait for an archive on which a node has hung for `--rank-timeout`. The command remembers the signal.

**The tests.** `a_suspension_that_can_get_no_snapshot_ends_on_the_last_commit` in the simulator, and
`a_suspension_ends_the_command_even_if_it_ends_the_nodes_first` in `tests/tests/cluster/hangs.rs`.

**What it cost.** A `system()` that lasts for more than a minute after the signal now costs the work since the last commit.

**Found by** the review of hangs, at 493d1ef.
