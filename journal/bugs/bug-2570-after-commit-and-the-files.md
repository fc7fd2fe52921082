# B2570, B2571: A command of `after-commit` and the job's files (narrowed)

An independent tester, a model, found both by checking a record of `--beside` and `after-commit` under faults.

**B2570.** The guide's `after-commit -- sh -c 'scp … && rm jan.tar'` stopped the job with 65 if it ran while lost work was being redone, in four runs of four with an archive.
The archive keeps older commits, so the journal still watched that file. `cutline confirm` vouches for the work in that case, and a call that is due now does so too.
The test is `a_command_may_remove_a_file_of_redone_work_although_the_archive_keeps_older_snapshots`. It failed without the fix, and passed twenty times with it.

With `--keep 2` the same case still stops, since a kept commit is one that the job may go back to unasked. The call would have to wait as `confirm` does. That is not built.

**B2571.** The ledger noted that a command had run before the command's changes were on the disk. After a power cut its `rm` was undone, and the job ended with 0 and an extra file, in two cuts of five.
The agent now syncs the file system of the command's directory first. Three runs of the tester's harness with such cuts then held. The project has no test for it.

A write to another disk is not synced. We rejected `sync(2)`, which would wait for every hung mount of the machine. Syncing each local disk in turn is not built.
