# B3203: On MooseFS, the old path of an open file passed for one that another program had taken (fixed)

**Found by** independent testing on MooseFS.

**How it showed.** Another machine renamed the directory of an open output just before a cut. The next loss stopped with 65.

**Cause.** That of [B3201](bug-3201-rank-comes-back-in-the-wrong-directory.md).

**Fix.** That of B3201.

**Test.** `a_rank_comes_back_in_the_directories_that_another_machine_has_renamed`.
