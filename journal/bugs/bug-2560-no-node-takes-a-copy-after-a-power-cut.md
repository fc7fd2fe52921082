# B2560: A job among power cuts once ended early, with no node to take a copy (open)

`at_random::through_power_cuts` failed once in four runs on a quiet machine with Linux 6.18, after 27 s. That test has two
nodes, no spare and no other program. Only the end of a node's log was kept. There, snapshots 45 to 48 abort within half a
second with "no other node can take a copy of block 1". No process was left, and no wait of the test is that short, so the
job had probably ended. Its exit code and the test's message are not known, and so a wrong result is not ruled out.

Four runs of 6651ccef on that machine passed, which does not show that the bug is new. On another machine, with Linux 7.3,
we ran the test's first 55 to 70 s another 36 times, and it did not fail.

**The aborts are explained, and are harmless.** After one failed copy, its way rests for a second (`SHUN_ROUTE` in `coordinator/copies.rs`). Two nodes have no other way, so each snapshot of that second aborts
with this message. With an interval of 100 ms that makes several in a row. The simulator shows this in `snapshots_that_abort_for_want_of_a_holder_cost_no_commit_even_if_the_power_is_cut_among_them`:
under ten seeds the job commits again and ends as a plain run, also if the power is cut among the aborts. Aborts alone end no job. The only rule that stops an unsaved one (`hindrances.rs`) needs a rank
that names a cause, for ten minutes.

**The early end is not explained.** A coordinator that ends a job writes that into its log. This log ends with the aborts, so the test had most likely killed the nodes for its next power cut, and what failed came before
the next nodes wrote anything: the mounting of the disk, or the checks with which a command begins. That would be a loud stop and no wrong result, but it is an inference from one log's end.
