# B87: Zombies piled up, and a shortage of processes aborted cutline

**How it showed.** Each `system("cmd &")` left a zombie until the next restore, and enough of them used up `ulimit -u`.
A few seconds at that limit, while a rank printed a line, killed the command with SIGABRT.

**The cause.** The agent adopts orphans, and collected them only at a restore. Tokio's `spawn_blocking` panics if it
can start no thread and its pool is empty, which it is after ten quiet seconds.

**The fix.** The agent collects orphans at every tick. Each pool gets a thread at the start and keeps its threads, so work
queues in a shortage. The progress line and the archive's copier take a refused thread as an error.

**The tests.** `commands_that_a_rank_leaves_in_the_background_do_not_stay_as_zombies` and
`a_shortage_of_threads_does_not_end_the_job` in `tests/tests/cluster/hangs.rs`.

**What it cost.** Idle threads stay, as many as were ever busy at once.

**A node that was starting still aborted,** in `std::thread::spawn` or at a pool's first thread. All of those now go through `start_thread`, which tries for ten seconds, and then leaves with 69 and names the cure.
Tokio cannot be asked twice, so a pool waits until a thread can be had. If that is taken from it in the instant between, its panic becomes the same exit.
The case is `b087_node_is_refused_a_thread_as_it_starts.py`.

**Found by** the review of hangs, at 493d1ef.
