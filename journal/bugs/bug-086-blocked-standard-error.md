# B86: A blocked standard error took out one coordinator after another

**How it showed.** With standard error a full pipe, as under a stalled `srun`, one killed rank brought two elections, two
healthy machines given up, and no restore. An events file on a file server that hung did the same.

**The cause.** Both were written by the thread that sends the heartbeats.

**The fix.** Each has a thread and a bounded queue. A write is still waited for, so that it is on record before the next
step, but for no more than 0.7 s in ten.

**The test.** `a_standard_error_that_nobody_reads_holds_up_no_coordinator` in `tests/tests/cluster/hangs.rs`.

**What it cost.** Two threads. Events that are still unwritten 30 s after the job's end are lost.

**Found by** the review of hangs, at 493d1ef.
