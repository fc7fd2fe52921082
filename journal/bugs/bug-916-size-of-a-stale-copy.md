# B916: After a move, the size of a spare's stale file is not checked

**How it showed.** The ranks had read `../data/first` before a commit, and resumed on other machines. They took the size of `../data/second` from `stat` and never opened it. It was another there, and the run ended with 0 and a wrong result.

**Cause,** from reading the code. A look is compared only in directories that are listed on both machines. The checks of [B39](bug-039-spare-with-other-inputs.md) and [B807](bug-807-nodes-of-one-host-in-other-directories.md) for other places wait for an open.

**Fix.** A look is now checked as an open is; see [what-a-moved-rank-may-use.md](../what-a-moved-rank-may-use.md).

**Found by** an independent tester who attacked the fix of B807.
