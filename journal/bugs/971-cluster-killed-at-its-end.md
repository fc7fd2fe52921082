# B971: A cluster that dies at its very end keeps its journal (open)

**How it showed.** In seed 93010 the power was cut when etcd had the exit code and no machine's record had it yet. The next command returned 0 and the output was right, but the journal stayed, and there was no list of settled files.

**Cause.** The command catches up only if its own record has the end. Otherwise the nodes learn of it and leave, and nobody clears up. On own disks the note of where the run's files are may be skipped too; that was not tried.

**Left open.** The command could clear up after such a node. That was not built. The case is `b971_cluster_killed_at_its_end_keeps_its_journal.py`.

**Found by** an independent tester, with the check of the promises.
