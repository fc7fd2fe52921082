# B1651: A rollback undoes a delivery over an input that the lost work has linked

**Who found it.** A new test of the project's for [B990](bug-990-exchanged-directory-is-listed.md), which failed for this reason.

**How it showed.** At each step a model keeps its staged forcing under a hard link. A script replaced the forcing after step 1, and a node was lost before step 2. Both steps got the first forcing. The job returned 0, with a warning.

**Cause.** A link records its source. The rollback gives every recorded file its name back, and set the delivery aside for that.

**Fix.** The rollback stops if another file has that name, and the job has no record of the name and has written neither file. Leaving the delivery in place would only stop the redone link.

**Cost.** That stop. With `--if-taken redo` the delivery is set aside as before, and has to be made again.

**Test.** `a_delivery_over_an_input_that_the_lost_work_has_linked_is_not_undone`.
