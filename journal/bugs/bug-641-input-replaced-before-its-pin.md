# B641: An open input that was replaced just after the cut was read on in its new version

**How it showed.** In the check of the promises (seed 51004), a script staged the next month's forcing just as a snapshot was taken. With `--resume` the model read
month 41 for 33, and ended with 0. A plain loss stopped with 65, for good.

**The cause.** The agent pins an open input by its name, a moment after the cut. It pinned the new file, and the snapshot committed without the old one.

**The fix.** Only the very file is pinned. If that has lost its name, and no rollback would bring it back, the snapshot is given up. The next one copies the file if it is still open.

**The test** is `no_snapshot_commits_without_an_open_input_that_was_replaced_between_its_cut_and_its_pin`, in `replaced_inputs`.

**The cost.** Such a snapshot is taken again.

**Found by** the check of the promises.
