# B1710, B1712, B1713: One node took the wrong job's archive, or missed its own (fixed)

**Found by** independent testing of the fix of [B1580](bug-1580-discarded-job-comes-back.md). That fix brought B1710, which was never released.

| Bug | How it showed | Cause | Now |
|---|---|---|---|
| B1710 | A trial on one node, with `--fresh` and its own `--dir`, `-n` and `--env`, deleted the snapshots of a run on several | The default archive's name covers only programs and arguments | The whole command must agree. With `--dir` or `--env`, `--fresh` only marks that job's journal |
| B1712 | A `--once` line with a `--dir`, which had finished on several nodes, ran again on one | A named `--dir` was taken for another segment's | It is that job's if it has that job's record, or if the archive has noted its path (`run/segments.rs`) |
| B1713 | Without a `--dir`, such a line stopped with 2 once a later line was suspended on one node | Any unfinished job in `--dir` hid the archive | Only one of the same command does |

**Cost.** After such a trial with the same `-n`, the other job stops with 65 until its mark is removed.

An archive of 882756b8 has noted no path. There a `--once` line on one node stops with 2 if its `--dir` is empty, and asks for an `--archive`.

**Failed on the way.** The record alone did not do for a `--dir` on each node's own disk. Its test is [B1860](bug-1860-once-skips-a-segment.md)'s.

**Tests.** `tests/known-issues/fixed/b1710_fresh_trial_destroys_another_run.py`, and `a_line_that_has_finished_on_several_nodes_is_not_repeated_on_one` in `tests/tests/launch/slurm_state.rs`.
