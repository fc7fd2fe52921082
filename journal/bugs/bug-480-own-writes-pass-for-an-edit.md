# B480: On FUSE, the job's own writes passed for a script's edit

**How it showed.** On MooseFS, with no script at all, a restore was followed by "another program has removed, replaced or edited" one of the job's files.
Snapshots were aborted and restores repeated. One run stopped with 65, one never committed again, and one left a needless `.set-aside-4`.

**The cause.** The check for [edits in place](bug-003-model-writes-into-converted-file.md) compares a file's size and time with those at which the job last closed it.
Another machine does that too, and asks with `AT_STATX_FORCE_SYNC`. But a FUSE client has a cache of its own behind the kernel's. Right after a write and
a close on one client, a second one gave the new size with the time from before the write.

**The fix.** The check is made only where the status is known to be fresh: on a local disk, NFS, Lustre and GPFS. To count only a *later* time would not do.
When two clients write one file, the last to close it may itself see an old time, and the true one then looks like an edit.

**The tests.** `fortran_units_come_back_on_a_network_file_system` and `all_clients_of_a_network_file_system_may_overwrite_one_file`, in
`tests/tests/files/across_machines.rs`. Without the fix they fail in some runs, since it takes a look within a second of the write.

**What it cost.** On other shared file systems an edit in place of such a file is noticed only by its size, and only if one process writes it. That is listed under B3.

**Found by:** not recorded.
