# B914: A resume on one host stopped at a shared input behind a link

**How it showed.** Each node's `../data` was a link to one directory. The job was suspended, the nodes' trees were removed, and it resumed in new ones. It stopped with 65 at the very file that it would have had.

**Cause.** The fix of [B807](bug-807-nodes-of-one-host-in-other-directories.md) brought it. The way from the first node led nowhere any more, and the inventory knew the file by its real path.

**Fix.** Each snapshot on the first node notes where the links lead that lie up to two levels above the node's own, and the original is looked for there if such a link has gone.
A first fix accepted any file that the inventory had, and brought [B922](bug-922-link-to-another-known-directory.md).

**Test.** `nor_does_one_that_both_have_reached_through_a_link_of_which_the_first_has_gone`, in `spares_inputs`.

**Cost.** Two listings at each snapshot, and one more field in a piece. A link that lies elsewhere and has gone still stops the run, as B807's cost says.

**Found by** an independent tester who attacked the fix of B807.
