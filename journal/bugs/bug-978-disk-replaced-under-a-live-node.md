# B978: A test could not remove a disk on which its first node was still writing

**How it showed.** `files_on_a_lost_disk_come_back_as_of_the_cut_though_they_were_saved_while_changing` failed in 4 of 50 runs with `Directory not empty`, before it had restored anything.

**Cause.** The test's rig removes the directory while the first node exists. Its threads keep the journal there, and are the likely writer, since the ranks have gone.

**Fix.** The rig repeats the removal. What the test checks is unchanged.

**Test.** That test.

**Cost.** None.

**Found by** the test suite.
