# B3205: On MooseFS, `rmdir out || mv out out.1` stopped the next rollback (fixed)

**Found by** independent testing on MooseFS.

**How it showed.** The rollback took the job's own directory for another program's with the same inode number.

**Cause.** The note that the directory was about to be deleted stayed although the call had failed.

**Fix.** The note is made when the call has its turn on the name, and is taken back if the call fails.

**Test.** `a_directory_whose_removal_has_failed_is_moved_back`.
