# B914: A resume on one host stopped at a shared input behind a link

**How it showed.** Each node's `../data` was a link to one directory. The job was suspended, the nodes' trees were removed, and it resumed in new ones. It stopped with 65 at the very file that it would have had.

**Cause.** The fix of [B807](bug-807-nodes-of-one-host-in-other-directories.md) brought it. The way from the first node led nowhere any more, and the inventory knew the file by its real path.

**Fix.** If the original is not to be found, a file counts as the same if it lies outside this node's tree and the inventory has it.

**Test.** `nor_does_one_that_both_have_reached_through_a_link_of_which_the_first_has_gone`, in `spares_inputs`.

**Cost.** None.

**Found by** an independent tester who attacked the fix of B807.
