# B1511: A job that came from one node to several, or back, began again (partly fixed)

**Found by** the fixer of B1510, under a real Slurm. Independent testing of launching found it at the same time, as B1480.

**How it showed.** A script was suspended with `--nodes=3`, and submitted again with `--nodes=1`. It warned, started from the beginning, appended to its unfinished output, and returned 0. So it did the other way round.

**Cause.** One node keeps the job in `.cutline`, and several in an archive. The journal's signature is there to catch a command that misses its job. But on one machine it also covered `--env` and standard input,
in the same hash, so neither kind of job recognised the other's.

**Fix.** A signature has one hash for the programs, and on one machine a second for the rest. Two conflict unless a hash that both have differs.
That alone only stopped the command. Each kind of allocation now also looks in the other's place (`run/node_count.rs`), before any handover to another build.
One node resumes from the default archive. Several stop with 65 at a job that began on one, and `--once` finds a job that has finished on either.

**Cost.** `--env` no longer tells a job on one machine apart from a cluster's job of the same programs and arguments in the same directory.

**What remains.** Two stops with 65, which the old number of nodes cures. A job that began on one node has no files in its snapshots, and running it on the first of several nodes could exceed that one's share of memory.
Another build's job from several nodes is not resumed on one, since that build would not look in the archive.
`tests/known-issues/open/b1511_job_from_one_node_stops_on_several.py` shows the first.

**Tests.** `a_suspended_job_is_not_begun_again_when_it_comes_from_one_node_to_several_or_back` in `tests/tests/launch/slurm_state.rs`, `tests/known-issues/fixed/b1511_job_from_several_nodes_does_not_resume_on_one.py`, and the table in `crates/node/files/src/agent/unfinished.rs`.
