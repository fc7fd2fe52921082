# B3202: On MooseFS, a commit could not be restored after a rank's directory had been renamed (fixed)

**Found by** independent testing on MooseFS.

**How it showed.** Ranks sat in `dump.tmp`, and rank 0 gave it its final name. The next commit "cannot be restored".

**Cause.** That of [B3201](bug-3201-rank-comes-back-in-the-wrong-directory.md).

**Fix.** That of B3201.

**Test.** `a_rank_comes_back_in_the_directories_that_another_machine_has_renamed`.
