# B2560: A job among power cuts once ended early, with no node to take a copy (open)

`at_random::through_power_cuts` failed once in four runs on a quiet machine with Linux 6.18, after 27 s. That test has two
nodes, no spare and no other program. Only the end of a node's log was kept. There, snapshots 45 to 48 abort within half a
second with "no other node can take a copy of block 1". No process was left, and no wait of the test is that short, so the
job had probably ended. Its exit code and the test's message are not known, and so a wrong result is not ruled out.

Four runs of 6651ccef on that machine passed, which does not show that the bug is new. On another machine, with Linux 7.3,
we ran the test's first 55 to 70 s another 36 times, and it did not fail. Nothing has been traced.

Next, repeat the test on a quiet, fast disk with `CUTLINE_KEEP=1`, and read why the other node was refused as a holder.
