# B662: A node took the files that its neighbour was restoring for wrong inputs

**How it showed.** `files_at_random::on_machines_own_disks` stopped with 65, once in forty runs under load: "the ranks have come from another machine and use X, which is
not the same on this one". X was a file of the other block, which the job itself had written.

**Cause.** Two nodes had the same own disk, and it was new to both. One first asked which paths the job had changed there, and then listed the disk. In between, the other put its block's
files in place. This was found by reading the failed run's files.

**Fix.** The question comes again after the listing, as it did already at a snapshot. A node notes a path before it puts a file there.

**Test.** That test, which meets the race only by chance. None forces it.

**Cost.** One more reading of the journal when a block has moved.

**Found by** the test suite under load.
