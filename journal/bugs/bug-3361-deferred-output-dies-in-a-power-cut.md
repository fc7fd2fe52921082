# B3361: Where `syncfs` does nothing, a power cut empties a deferred command's output (partly fixed)

**Found by** independent testing of the promises that no record had judged.

**How it showed.** A deferred `tar cf jan.tar jan && rm jan` and a later power cut left an empty `jan.tar`, and the job returned 0.

**Cause.** The command counted as done after a `syncfs`, which Lustre and FUSE ignore.

**Fix.** Only `sync_file_system` may call `syncfs` now, which a lint enforces, and it says whether that has counted. If not, `WholeDisks::sync_below` syncs each file and directory that has changed in the working directory, and in that of the call.
The same is done at each path among the command's words, as in `tar cf /archive/jan.tar jan`, but there only changed directories are entered.

**What is left.** A place that only a script or a variable names is not synced. Watching the command's opens would tell: `fanotify` needs root, a filter with `seccomp` would break programs that change their user, and a preloaded library misses static ones. None was built.

**Cost.** On such servers, each command is followed by a look at every name in those directories.

**Test.** `a_commits_mark_and_a_deferred_commands_output_are_synced_by_themselves`, in `files/file_servers.rs`, and the form `named` of `b3361_deferred_output_elsewhere_dies_in_a_power_cut.py`. Its form `hidden` shows the rest.
