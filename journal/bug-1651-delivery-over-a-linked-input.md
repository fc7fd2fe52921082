# B1651: A rollback undoes a delivery over an input that the lost work has linked (open)

**Who found it.** A new test of the project's for [B990](bug-990-exchanged-directory-is-listed.md), which failed for this reason.

**How it showed.** At each step a model keeps its staged forcing under a hard link. A script replaced the forcing after step 1, and a node was lost before step 2. Both steps got the first forcing. The job returned 0, with a warning.

**Cause.** A link records its source. The rollback gives every recorded file its name back, and set the delivery aside for that.

**Not fixed.** The rollback could stop if another file has that name, and the job has no record of the name and has written neither file. That was built, and passed its own test and two of `files_at_random`, but not in time for the whole suite.

The case is `open/b1651_delivery_over_a_linked_input_is_undone.py`.
