# B972: A node that is killed while it removes the journal leaves the rest (open)

**How it showed.** In seed 93009 the command returned 0, and a part of the renamed journal stayed in the working directory.

**Cause.** The one node whose rename succeeds empties it, and the command does not look again.

**Left open.** It could. That was not built. The case is `b972_node_dies_while_it_removes_the_journal.py`.

**Found by** an independent tester, with the check of the promises.
