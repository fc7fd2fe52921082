# B953: A running job whose node was paused and replaced can stop the same command beside it

**How it showed.** Replicas of one command ran in one directory, each with its own `--dir`. A node of the first stood still, was replaced, and died only after the restore. The second then stopped with 65 at its start.

**Cause.** The fix of [B856](bug-856-requeued-on-another-node-starts-anew.md) brought it, and is kept, since that bug gave a wrong result. One node holds the lock that shows that a job is running, and the others try for it only while ranks are loaded.

**Left open.** Each node could wait for the lock in a thread. That was not built. The case is `b953_running_twin_has_lost_its_lock.py`.

**Found by** an independent tester who attacked the fix of B920.

**Since then.** The marks that this page describes are gone; see [journal-beside-the-files.md](../journal-beside-the-files.md).
