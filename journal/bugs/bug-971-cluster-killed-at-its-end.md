# B971: A cluster that dies at its very end keeps its journal

**How it showed.** In seed 93010 the power was cut when etcd had the exit code and no machine's record had it yet. The next command returned 0 and the output was right, but the journal stayed, and there was no list of settled files.

**Cause.** The command catches up only if its own record has the end. Otherwise the nodes learn of it and leave, and nobody clears up. On own disks the note of where the run's files are may be skipped too; that was not tried.

**Fix.** A command whose node has left with 0 clears up if the journal is still there. If its own record lacks the end, a shared journal must show that no later incarnation has run.

**Cost.** A few looks at the end of each command.

**Left open.** A job that has only own disks keeps its journals after such a death, since nothing there proves which machine has the results.

**Test.** `b971_cluster_killed_at_its_end_keeps_its_journal.py`.

**Found by** an independent tester, with the check of the promises.
