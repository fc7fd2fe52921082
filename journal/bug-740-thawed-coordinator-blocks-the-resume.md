# B740: A coordinator that thaws during a resume makes the others wait for the old ledger (open)

**How it showed.** The extended promise check, seed 61010. The coordinator was frozen, and the other two machines suspended the job. They were started again, and a second later it
thawed. From then on they waited with `etcd has lost the disks of ...`, also after it had left with 75 and been started again. The commit was whole in the archive.

**Cause.** Since [B122](bug-122-frozen-during-a-suspension.md) a command refuses the ledger that it has given up, but only as long as no run shows a sign of life (`absence/archive_watch.rs`).
A thawed coordinator gives such a sign, since by its own record the job is running, and a suspension does not oust it. The new commands then join its ledger, whose data they
have deleted. They compare all later signs with the first that they saw, so they never again count as able to go on from the archive. B122's test freezes a machine that is not the coordinator.

**Left open.** It was found at the very end, and no fix has been built. The watch could begin anew at each sign of life, and count the ledger as dispensable again after ten silent
seconds, as a restarted command does. That must not race with the node's first bulletin, after which its ledger is needed. Until then, stop the command on every machine and run it again.
The case is `b740_thawed_coordinator_blocks_the_resume.py`.
