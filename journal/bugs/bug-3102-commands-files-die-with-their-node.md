# B3102, B3191: What a deferred command had made on an own disk died with its node (fixed)

Independent testing of the core with a record of clients' requests and of the job's files, by a model, found this. After `after-commit -- gzip FILE` and one loss, neither version was left, and the job returned 0.

**Cause.** A snapshot listed only the paths that the job itself had changed.

**Fix.** A command's changes are found by comparing the directory, and are carried. The command counts as run only once a snapshot has them. [The decision](../deferred-commands.md) has the options.

**Test.** `tests/disks/commands.rs` of the files crate, and `on_own_disks_a_command_counts_only_once_a_snapshot_has_its_files`.
