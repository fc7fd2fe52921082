# B2833: A file that was open under its other hard link spoiled every snapshot (fixed)

**Found by** `wander.py --seed 900143`, one of 248 new seeds. The job was alone, and the same seed had held on 6651ccef.

**How it showed.** After a loss, every snapshot aborted with "had ... open, which another program took at the cut", so the job could be neither saved nor suspended. The last commit was intact.

**Cause.** A file that is being made again is watched under one name. A cut required the open descriptor to have that very name, although the job had opened the file by another of its hard links.

**Fix.** Another name that still leads to the file will do. The watch itself still fails if its own name has been taken.

**Test.** `a_file_that_is_made_again_can_be_saved_while_it_is_open_under_another_of_its_names`.
