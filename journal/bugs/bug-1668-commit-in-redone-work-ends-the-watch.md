# B1668: After a commit in the middle of redone work, a script's change is seen too early (partly fixed)

**Found by** the generated cases of `tests/generated/product.py`.

**How it shows.** A script has seen step 2 of work that is then lost. A commit comes before the redone work has caught up, and then the script changes a file that the job has handled.
Redone step 2 or an earlier one sees that, and the job ends with 0. Without a power cut, 16 of 63 such cases were wrong, in one run each.

**Cause.** Uses of the job's own files are not replayed, so such files are watched instead. That watch ended at the first commit, which also drops the notes and records by which a change shows.

**Fix** (`watch/read_back.rs`). The rollback lists how often each rank had used each such file. At each cut a rank names those that it has used less often so far, or still has open for reading or mapped.
They stay listed, and the agent keeps their size, time, mode and attributes. The run stops if the job uses one that somebody else has changed.
It also stops if the job finds another file under that name while uses are due. That includes a model that polls its own file until a script replaces it.

**What failed on the way.** A list of more than some 25 files made a second rollback fail for good, for want of a directory. And a file that the job had made just after a cut was stamped as if it were at rest. The random programs found both before it landed.
Watching every listed file whether or not it is used would have stopped archivers, since a program that polls by the clock may never repeat all its uses.

**Cost.** While a file is listed, each snapshot takes three more syncs for the agent and for each rank that names it, and reads the logs of reads. None of that was timed. A file that the job keeps open and reads is watched
until it is closed, so a `chmod` of it stops the run long after a loss. `--if-taken redo` goes on, and a script's `cutline confirm` ends the watch.

**Since then,** [seals and one judge](../seals.md) have replaced the stamps and their exemptions. A removal, and the replacement of a renamed or open file, stop the run too.
On a file server the guard goes by the notes of each close, the receipts and a hash. The tests are in `files/tests/taken/seals.rs`.

**Left open.** An edit of mapped bytes from another client of a file server (B1030), which [leaves what a store leaves](../seals.md#two-histories).
On a file server, a guarded log must have no bytes without a receipt before its writers' first race (`Rule::OwnLog`). An append after that race is still missed, since the job's own lines then lie where no receipt says (B3).

**Tests.** `commits_in_the_middle_of_redone_work_do_not_end_that_watch` and those after it in `files/tests/taken/changes.rs`, and the generated cases with `committed`.

**The case** for one of the kinds that are left is `open/b1668_another_client_edits_mapped_bytes.py`. It is expected to fail.
