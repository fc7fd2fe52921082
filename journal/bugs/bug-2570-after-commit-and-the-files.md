# B2570, B2571: A command of `after-commit` and the job's files (fixed)

An independent tester, a model, found both by checking a record of `--beside` and `after-commit` under faults.

**B2570.** The guide's `after-commit -- sh -c 'scp … && rm jan.tar'` stopped the job with 65 if it ran while lost work was being redone, in four runs of four with an archive.
The archive keeps older commits, so the journal still watched that file. `cutline confirm` vouches for the work in that case, and a call that is due now does so too.
The test is `a_command_may_remove_a_file_of_redone_work_although_the_archive_keeps_older_snapshots`. It failed without the fix, and passed twenty times with it.

With `--keep 2` the same case still stopped, since a kept commit is one that the job may go back to unasked. A call now waits, as `confirm` does, until the oldest such commit has it. The last calls of a job cannot wait for more snapshots, so they give up the older commits.

**B2571.** The ledger noted that a command had run before the command's changes were on the disk. After a power cut its `rm` was undone, and the job ended with 0 and an extra file, in two cuts of five.
The agent now syncs the file system of the command's directory first. Three runs of the tester's harness with such cuts then held.

A write to another disk was still lost. Now every mounted, writable file system that stores something is synced, each in a process of its own.
`sync(2)` would wait for every hung mount of the machine, and a fixed time limit would give up a disk that is only busy. So a mount is given up, with a warning, only when it has shown no sign of life for `--rank-timeout`, and is skipped for as long as that sync hangs.
Tracing the command to learn where it writes was rejected: it may be set-user-ID, or hand its work to a daemon. The tests are in `tests/tests/process/after_commit.rs`.
