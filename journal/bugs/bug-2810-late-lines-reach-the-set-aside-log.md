# B2810: A returning NFS client can overwrite other programs' lines in a log that was set aside (partly fixed)

**How it showed.** `appends_to_a_shared_log_are_cached` failed on both versions at b41065e5. The job's own log stayed as it was when the client returned, but `log.N.set-aside-2` changed.

**Cause.** The fix of [B100](bug-100-returning-nfs-client.md) sets the log's inode aside, so that the late writes and the other programs' descriptors both stay with it. The client sends its lines
to their old offsets, where another machine may have appended a line since. Appends from two clients overwrite each other under `mpirun` too.

**It is no regression.** On 6651ccef the same test fails on version 3 with the job's own log changed. The test stopped expecting a failure together with that fix, but it compares
every file, including the one that the fix hands to the late writes. So it cannot have passed.

**Options.** A copy under the name `NAME.set-aside-N` would pass the test, but it would lose what the other programs write through their descriptors afterwards, which
`lines_that_a_lost_client_sends_late_do_not_reach_a_log_that_others_append_to` forbids.

**The fix** keeps both. The rollback copies the others' lines since the snapshot to where it keeps unproved bytes, and a warning names the copy. That test now overwrites the whole log that was set aside, and finds the line in the copy.
Lines that others write through their old descriptors after the restore can still be overwritten, since nothing tells how much the lost client has in its cache. The test on NFS is unchanged, and stands for a case in `tests/known-issues`.
