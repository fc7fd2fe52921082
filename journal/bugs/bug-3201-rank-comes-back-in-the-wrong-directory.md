# B3201: On MooseFS, a rank came back in the wrong directory (fixed)

**Found by** independent testing on MooseFS.

**How it showed.** Rank 0 renamed rank 1's current directory and made a new one, just before a cut. Rank 1 was restored into the new one, and the job returned 0.

**Cause.** The cut believed the client's cached name. Asking for the status of a directory, which makes an NFS client drop its names, does nothing on FUSE.

**Fix.** One function, `fresh::ask_about`, knows how to make each kind of client ask. The search for a name, the recorder and the check at the seal all use it, and a cut asks about each directory on the way to an open file.

**Test.** `a_rank_comes_back_in_the_directories_that_another_machine_has_renamed`.
