# B920: A job stopped because the same command beside it was just ending

**How it showed.** Replicas of one command ran in one directory, each with its own `--dir`, a few at a time. With four at a time, 5 of 60 stopped with 65. One that had stopped so could leave a signature that stopped all later ones.

**Cause.** The fix of [B856](bug-856-requeued-on-another-node-starts-anew.md) brought it. A node holds the lock that shows that the job is running, but the command removed the signature, after the nodes had gone.

**Fix.** Each node removes the signature before it leaves a job that has ended. One that goes while it is being looked at does not count.

**Test.** `a_job_whose_nodes_have_ended_before_its_command_stops_no_new_one`, in `identity`.

**Cost.** None.

**Found by** an independent tester who attacked the fix of B856.

**Since then.** The marks that this page describes are gone; see [journal-beside-the-files.md](../journal-beside-the-files.md).
