# B2833: A file that was open under its other hard link spoiled snapshots after a restore (fixed)

**Found by** `wander.py --seed 900143`, one of 248 new seeds. The job was alone, and the same seed had held on 6651ccef.

**How it showed.** After a loss, every snapshot aborted with "had ... open, which another program took at the cut", so the job could be neither saved nor suspended. The last commit was intact.

**Cause.** A file that is being made again is watched under one name. A cut required the open descriptor to have that very name, although the job had opened the file by another of its hard links.

**Tried and taken back.** a1bb21c2 accepted any other name that still leads to the file. The seed then held, but an independent tester showed a wrong result with exit code 0, in seven runs of seven.
A snapshot commits while the remade file `out` is open under its link `x`, a script replaces `x`, and a second node is lost. The job then writes into the script's file.
By reading, the watch guards only `out`, and so the restore opens whatever is at `x`. We had wrongly assumed that `x` would be guarded like any other open output.

**Fix.** The snapshot has the watched name for such a descriptor, whichever name it was opened by. So a restore opens only a name that the watch guards, and the check at the seal is as strict as before.

**Test.** `a_file_that_is_made_again_can_be_saved_while_it_is_open_under_another_of_its_names`, and `fixed/b2833_file_open_under_its_other_link.py` among the known issues, in which a script replaces the other link.
