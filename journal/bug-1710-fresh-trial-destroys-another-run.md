# B1710, B1712, B1713: One node took the wrong job's archive, or missed its own (fixed)

**Found by** independent testing of the fix of [B1580](bug-1580-discarded-job-comes-back.md). That fix brought B1710, which was never released.

| Bug | How it showed | Cause | Now |
|---|---|---|---|
| B1710 | A trial on one node, with `--fresh` and its own `--dir`, `-n` and `--env`, deleted the snapshots of a run on several | The default archive's name covers only programs and arguments | The whole command must agree. With `--dir` or `--env`, `--fresh` only marks that job's journal |
| B1712 | A `--once` line with a `--dir`, which had finished on several nodes, ran again on one | A named `--dir` was taken for another segment's | It is that job's if it has that job's record |
| B1713 | Without a `--dir`, such a line stopped with 2 once a later line was suspended on one node | Any unfinished job in `--dir` hid the archive | Only one of the same command does |

**Cost.** After such a trial with the same `-n`, the other job stops with 65 until its mark is removed.

**Left.** B1712 stays where `--dir` lies on each node's own disk, and the one node had no part in the finished run.

**Tests.** `tests/known-issues/fixed/b1710_fresh_trial_destroys_another_run.py`, and `a_line_that_has_finished_on_several_nodes_is_not_repeated_on_one` in `tests/tests/slurm_state.rs`.
