# B857: With a site's etcd, machines on which a job had been suspended returned its 0 for the next segment

**How it showed.** A job was suspended on two machines, and finished on two others. The next segment was given to the first two, which ran nothing and returned 0.

**Cause.** `exit-code-pending` stayed after a suspension, so those machines seemed to owe their caller the job's code. With the group's own etcd, a count of allocations shows that they do not. A site's ledger is not founded anew, and that count never grew.

**Fix.** A command that returns 75 for a suspension removes the mark. The next one makes it again when it starts.

**Test.** `machines_that_have_returned_75_do_not_return_the_0_of_others_for_the_next_segment`, in `rerun`.

**Cost.** One more sync at a suspension.

**Found by** an independent tester of the operator's tools.
