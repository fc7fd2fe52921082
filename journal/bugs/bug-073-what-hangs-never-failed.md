# B73: A hung disk, rank or image writer was never failed, nor named

**How it showed.** With spares idle, a job stood still for as long as anybody watched: under a frozen disk, with a rank
or its image writer under SIGSTOP, and in a restore that waited for a rank in state D to die.

**The cause.** Only agents were watched, and their heartbeats come from a thread that none of this blocks.

**The fix.** A watchdog on each node (`node/watchdog`) reads the state of every thread of the job once a second, and
probes the node's disk when one waits in the kernel. It kills what stays stopped, and reports the rest. After
`--rank-timeout` the coordinator (`coordinator/hangs.rs`) treats the node as lost, until it is well again.

Three rules keep that from doing harm. Time is counted in rounds, and only for a thread that has not run at all, so load
and `scontrol suspend` blame nobody. Nobody is given up unless a restore could begin without it. And two other nodes try
the job's file systems meanwhile: if they hang too, the job waits. That saves spares, and it keeps a stuck write from
landing after a rollback. A first version took the list of file systems from the journal's notes, which are written
*after* a change, and so missed the one that the rank was stuck in. It now comes from the undo records.

**The tests.** `tests/tests/cluster/hangs.rs`, `tools/sim/tests/promises/hangs.rs` with 2,000 storms, and
`a_rank_and_a_disk_that_hang_break_no_promise` in `tests/tests/chaos.rs`.

**What it cost.** Wire version 5. A thread on each node. One `fsync` every few seconds while something waits for a disk.

**What is left.** A call that was stuck when its machine was given up is kept from the restored files by [the gate](../fence-without-a-clock.md). For a write on Lustre or GPFS
that rests on their evicting the client. Two machines whose ranks get stuck at once, for unrelated reasons, make the job wait.

**Found by** the review of hangs, at 493d1ef.
