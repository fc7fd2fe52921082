# B972: A node that is killed while it removes the journal leaves the rest

**How it showed.** In seed 93009 the command returned 0, and a part of the renamed journal stayed in the working directory.

**Cause.** The one node whose rename succeeds empties it, and the command does not look again.

**Fix.** A command that returns 0 looks for what each of its nodes has renamed, and empties that.

**Cost.** A few looks at the end of each command.

**Left open.** A cluster's machine that dies just then leaves the rest until the command is run there again.

**Test.** `b972_node_dies_while_it_removes_the_journal.py`.

**Found by** an independent tester, with the check of the promises.
