# B1031: A delivery into a directory that the lost work made and removed is lost

**Found by** testing of the [work that did not land](../work-that-did-not-land.md), and shown again since.

**How it shows.** Lost work makes a directory, a script puts a file there, and the work lists the directory and removes it all. The redone work finds it empty, and the job returns 0.
The case is `fixed/b1031_delivery_into_a_removed_directory.py`.

**Cause.** The rollback puts a file back only into a directory that the snapshot has.

**Fix.** Every name that the job makes in a new directory is first recorded as free. One that is first recorded with a file has got that from somebody else. Redone work stops if a look, an open or a listing misses such a file.
Stopping in the rollback, as a fix that never shipped did, would also stop a job whose excluded child makes the file again.

**Cost.** A model that polls by listing stops too, although its script might have delivered again. `--if-taken redo` lets it go on. One that polls the name is [spared](bug-1734-awaited-delivery-stops-the-run.md).

**A model that polls and goes on** then still returned 0 without the file. It now gets a warning at the look that misses it. If the file has not come when the rank removes that directory or exits, the run stops.
Commits in between hold work that was done without it, so only a fresh start gives the right result. Putting a copy back was not taken: a script that does deliver again would leave a second file for the next poll.

**Tests.** `a_scripts_change_that_cannot_be_hidden_does_not_pass_for_the_jobs` and `a_model_that_polls_does_not_end_well_without_a_delivery_that_has_gone_with_its_directory`.
`fixed/b1031_missed_delivery_stops_after_the_commit.py` shows what that left.

**That loss is closed.** No snapshot commits while such a delivery is owed, so the stop leaves a commit from before the work went on without it.
The stop names the file, and the same command ends rightly once the file is delivered again. The price is that a model which waits for it is not saved meanwhile.
The test is `a_run_that_has_missed_such_a_delivery_stops_each_time_until_it_gets_it`.
