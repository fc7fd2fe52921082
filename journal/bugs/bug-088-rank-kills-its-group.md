# B88: A rank's `kill(0, ...)` killed node after node

**How it showed.** A rank that sent SIGABRT to its process group, as `trap 'kill 0'` and some error handlers do, killed its node,
and then each spare. With SIGTERM the job returned 75, which a batch script requeues for ever. `mpirun` returns 134 and 143.

**The cause.** Under `mpirun` each rank leads a group. Here the ranks share the agent's.

**The fix.** A signal from inside a rank to the node's group goes only to that rank and what it has started, which are known by
the socket to the agent that they inherit.

**The test.** `a_signal_to_a_ranks_process_group_reaches_its_children_and_spares_its_node` in `tests/tests/cluster/hangs.rs`.

**What it cost.** Such a call reads `/proc`. A program given to `--exclude` is not intercepted, and can still reach the node.

**Why that is left.** The node could ignore signals from its own group. In a trial with a small C program on busy cores, 27 of 200 senders were gone before the handler could ask for their group, and then look like a user's `kill`.
A group of its own for the excluded program would keep its signal from the rank, and a job that `mpirun` ends would go on. A group for each rank would be right, but then a signal to a node's group would no longer stop or freeze that node whole.

**Found by** the review of commits, at 493d1ef.

The case that shows what is left is `b088_excluded_program_signals_its_group.py`.
