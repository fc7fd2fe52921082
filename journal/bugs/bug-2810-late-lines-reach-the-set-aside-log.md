# B2810: A returning NFS client can overwrite other programs' lines in a log that was set aside (open)

**How it showed.** `appends_to_a_shared_log_are_cached` failed on both versions at b41065e5. The job's own log stayed as it was when the client returned, but `log.N.set-aside-2` changed.

**Cause.** The fix of [B100](bug-100-returning-nfs-client.md) sets the log's inode aside, so that the late writes and the other programs' descriptors both stay with it. The client sends its lines
to their old offsets, where another machine may have appended a line since. Appends from two clients overwrite each other under `mpirun` too.

**It is no regression.** On 6651ccef the same test fails on version 3 with the job's own log changed. The test stopped expecting a failure together with that fix, but it compares
every file, including the one that the fix hands to the late writes. So it cannot have passed.

**What is left.** A copy under the name `NAME.set-aside-N` would pass the test, but it would lose what the other programs write through their descriptors afterwards, which
`lines_that_a_lost_client_sends_late_do_not_reach_a_log_that_others_append_to` forbids. Keeping both the inode and a copy would lose nothing, and is not built. The test on NFS is unchanged, and stands for a case in `tests/known-issues`.
