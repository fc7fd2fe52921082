# B77: Shutting down one machine, even a spare, ended the job

**How it showed.** A `reboot` of the idle spare made every other machine exit with 75. A power cut of the same machine was survived.

**The cause.** SIGTERM was taken for a batch system's notice, and any one node's wish suspended the job.

**The fix.** SIGTERM is a wish of its own. It brings a snapshot at once. If most machines have had it, the job suspends as
before. Otherwise, after five seconds, those machines give their ranks to spares and leave with 69. With no spare the job waits
for a machine, as after any loss. A host that leaves so is called again by ssh.

**The tests.** `a_machine_that_is_shut_down_alone_leaves_and_no_work_is_lost` and the two after it in the simulator, and
`sigterm_to_one_machine_costs_that_machine_only` in `tests/tests/launch/notice.rs`.

**What it cost.** SIGTERM to one machine's command no longer suspends the job. SIGUSR1 and `cutline suspend` do.

**A bug of this fix.** It also held for local nodes, which share one machine: SIGTERM to one of them no longer suspended the job. It does again. The test is
`sigterm_to_one_local_node_suspends_the_job_since_there_is_only_one_machine`.

**Found by** the review of commits, at 493d1ef.
