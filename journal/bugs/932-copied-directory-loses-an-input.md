# B932: In a copy of an own directory, an input that the lost work had renamed does not come back

**How it showed.** After a snapshot the model renamed an input. The job was killed, and its directory was replaced by its `cp -a`. The rollback set the file aside and did not put it back. The next restore went on without it, and the job ended with 0.

**Cause.** The 0 came from [B933](933-second-restore-forgets-its-doubts.md). Why the input is not put back has not been traced; the copy's files have other inodes than the records name.

**Fixed in part.** With B933's fix, whose test covers it, the run stops with 65.

**Left open.** That stop. Nothing was tried. The case is `b932_copied_directory_loses_a_removed_input.py`.

**Found by** an independent tester who attacked the fix of B682.
