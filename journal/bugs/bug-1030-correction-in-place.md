# B1030: A rollback undid a script's correction of a file of lost work

**Found by** independent testing of scripts beside a job, and in many forms by the generated test of handlings, observations and acts.

**How it showed.** A model writes its state and reads it back, and a script corrects it in place in between. After a loss the rollback set the script's version aside with a warning, or silently reset its mode.
Redone work read the uncorrected bytes, and the run ended with 0. A record that a script had appended to such a file (B982) was seen too early or never.

**Cause.** The rollback asked only whether it would destroy somebody's bytes, and then saved them.

**Fix.** Repairs now need `--if-taken redo`. Otherwise `rollback/audit.rs` stops the run, before anything is changed, if one of these shows another program's change of a file that the lost work had changed:

- the file is not as the job's last close had left it, or was not at the next open;
- it lacks bytes of a write that had returned, has new bytes where the job has not written, or has a size that no call explains;
- its mode or its `user.` attributes are none that the job has given it, which each such call now notes;
- a read has found a version that was written while the job had the file closed.

Others' lines in a log, and the mode's bits for other users, count only if the lost work has read the file or looked at it. Where the job has set no attribute, the rollback now leaves the present ones.
A file that was both written and read is checked again before the first commit after the rollback, and at the job's end (`watch/read_back.rs`).

**Mapped bytes** have no receipts. But the kernel announces a `write` to `inotify`, and no store. So the agent watches each older file that a rank has mapped for writing, and records such a call (`agent/mapped_edits.rs`).
If the lost work has made no call on that file, the run stops. That takes one more thread on each node, and up to 1,024 watches. The test is the form `stores` of `b1030_edit_of_mapped_bytes.py`.

**What failed on the way.**
- The audit stopped two ranks that no script had touched: [B1640](bug-1640-receipt-of-a-raced-copy.md).
- So did one rank's `chmod` between another's creation of the file and its note of the mode.
- An open for reading counted as a read, which stopped every shared log that is opened with `a+`. A rename counted as a look.
- The second check hung on the file's mark, which goes as soon as the job writes further than the lost work had.

**Cost.** After a loss, an `ncatted`, a `touch` or a `chmod u+x` of unsettled output stops the run, and so does a stranger's line in a log that the model reads. A program that the job starts under `--exclude` counts as another program.
Let scripts wait for `cutline confirm`, or give `--if-taken redo`. A rollback reads the lost work's bytes once more, and copies each file below 32 MiB that is read back, so that an edit of it costs no more than a stop. Each call that sets attributes writes two notes, of which a file server is sent the first. None of this was timed.

**Since then,** [seals](../seals.md) show any edit between two calls of the job's: of an open file, far from its writes, under later ones, in a file that it has since removed, and near a power cut.
The watch on mapped files (`undo/src/seals/mapped.rs`) tells the job's own calls from others', which mends the form `writes`. The first store to an older file waits until it is watched,
for about 20 ms, and new files are watched too. A private mapping counts as a use.

**Left open.**
- An edit of mapped bytes if the script maps the file too, during one of the job's own calls on it, or in the instant of the loss.
  On a file server also one from another machine, which raises no event here and leaves what a store could have left, and one of a file on which the job has made a call since the last cut.
- An edit before the loss of a file that the job has open on a file server, if a later write covers the edit, in old bytes far from the lost work's writes, or where a burst has [promised nothing](../seals.md#open-and-mapped-files-on-a-server).
  Several writers are covered (`b1030_edit_of_a_file_that_two_ranks_write_on_a_server.py`), unless one is a child, or another process has truncated those bytes.
- An edit that puts the time back, of old bytes far from the lost work's writes, or before a power cut.
- [Two histories](../seals.md#two-histories) shows for which of these three points a job that is alone leaves the same state, what more evidence costs, and where that proof does not reach.
- A file that the lost work had created and never looked at loses a script's `chmod g+w` when it is made again. Stopping there would end a run for every `chmod -R g+rwX` (B984).

**Tests.** `crates/node/files/tests/taken/changes.rs`, and the four forms of `b1030_script_corrects_a_file_that_is_read_back.py`.

**Since then,** an open file on a server is [sealed when it comes to rest](../files-at-rest.md), so the second point is left only for a node that is lost while it is writing that file
(`open/b1030_edit_comes_before_the_file_is_at_rest.py`). The tests are in `files/tests/taken/rests.rs`, and `fixed/b1030_edit_of_a_history_file_on_a_server_is_undone.py`.
