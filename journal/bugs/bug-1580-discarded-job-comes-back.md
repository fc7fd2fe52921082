# B1580: A job that `--fresh` has given up comes back when the number of nodes changes (fixed)

**Found by** independent testing of the fix of [B1511](bug-1511-one-node-and-several.md).

**How it shows.** A script is suspended on one node, started with `--fresh` on two, and suspended again. On one node it then resumes the old job among the new one's files, and ends with 0. So it does the other way round.

**Cause.** One node keeps its commit in `.cutline`, and several keep theirs in the default archive. `--fresh` discards only its own kind, and a resume looks for no rival.

**Fix.** In an allocation, `--fresh` discards the command's job in both places (`run/node_count.rs`). A `--dir` can also be out of reach, on another node's disk. So `--fresh` renames the signature
of a job on one machine to `given-up-by-fresh`, where it used to remove it, and a job with that mark and no signature stops with 65.

**Options.** A missing signature alone proves nothing: a job that was refused before its first commit has none either. A cluster's job gets [another mark](bug-2010-given-up-job-resumes.md) from a cluster, since a machine that joins late with `--fresh` would put this one on the new job.

**Cost.** Whoever means to resume a job after a `--fresh` of the same command in another `--dir` has to remove the mark first.

**Tests.** `a_job_that_fresh_has_given_up_on_another_number_of_nodes_does_not_come_back` in `tests/tests/launch/slurm_state.rs`, and `tests/known-issues/fixed/b1580_discarded_job_comes_back.py`.
