# B740: A coordinator that thaws during a resume makes the others wait for the old ledger

**How it showed.** The extended promise check, seed 61010. The coordinator was frozen, and the other two machines suspended the job. They were started again, and a second later it
thawed. From then on they waited with `etcd has lost the disks of ...`, also after it had left with 75 and been started again. The commit was whole in the archive.

**Cause.** Since [B122](bug-122-frozen-during-a-suspension.md) a command refuses the ledger that it has given up, but only as long as no run shows a sign of life (`absence/archive_watch.rs`).
A thawed coordinator gives such a sign, since by its own record the job is running, and a suspension does not oust it. The new commands then join its ledger, whose data they
have deleted. They compare all later signs with the first that they saw, so they never again count as able to go on from the archive. B122's test freezes a machine that is not the coordinator.

**Fix.** The watch begins anew at each sign of life. After ten silent seconds, with the archive's note still the one that the command started from, it counts the ledger as dispensable again, as a restarted
command would. A node's first bulletin ends that for good (`Tender::rely_on_ledger`), so a look at the archive that was under way cannot undo it. The resume comes ten seconds after the thawed machine has left.

**Test.** `nor_does_a_coordinator_that_gives_a_sign_of_life_as_it_thaws` in `absence.rs`, which follows the reproducer. It takes a minute, nearly all of it spent in the system's own waits.

**Found by** the check of the promises.
