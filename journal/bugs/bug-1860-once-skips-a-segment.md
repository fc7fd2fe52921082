# B1860: On several nodes, `--once` skipped a segment that had only a `--dir` of its own (fixed)

**Found by** the fixer of [B1712](bug-1710-fresh-trial-destroys-another-run.md), by reading, and then under a real Slurm.

**How it showed.** A batch script had `cutline run --once --dir a model` and `cutline run --once --dir b model`, as the manual advised. The second ran nothing, and returned 0.

**Cause.** Both have the same default archive, whose job had finished.

**Fix.** That archive notes each `--dir` that it is used with. A `--once` with another one stops with 2, and asks for an `--archive`.

**Options.** An archive for each `--dir` would have let the segment run. But a `--dir` from `mktemp` would then repeat a finished line after a requeue.

**Cost.** Such a `--dir` gets the stop too. `$TMPDIR`, the node's name and a job's number of four digits or more are recognised in the path.

**Test.** `once_knows_its_segment_though_the_nodes_have_taken_their_directories_with_them`, in `tests/tests/launch/slurm_state.rs`.

**B1938.** Independent testing of this fix found that one node also stopped where the finished job had had no `--dir`. It now doubts only another build's archive. No release had that.
