# B1511: A job that came from one node to several, or back, began again (fixed)

**Found by** the fixer of B1510, under a real Slurm. Independent testing of launching found it at the same time, as B1480.

**How it showed.** A script was suspended with `--nodes=3`, and submitted again with `--nodes=1`. It warned, started from the beginning, appended to its unfinished output, and returned 0. So it did the other way round.

**Cause.** One node keeps the job in `.cutline`, and several in an archive. The journal's signature is there to catch a command that misses its job. But on one machine it also covered `--env` and standard input,
in the same hash, so neither kind of job recognised the other's.

**Fix.** A signature has one hash for the programs, and on one machine a second for the rest. Two conflict unless a hash that both have differs. The command stops with 65, and the job resumes on its old kind of allocation.

**Cost.** `--env` no longer tells a job on one machine apart from a cluster's job of the same programs and arguments in the same directory.

**What remains.** A job that 882756b8 has left on one node is handed to that build, which still begins again on several.

**Tests.** `a_suspended_job_is_not_begun_again_when_it_comes_from_one_node_to_several_or_back` in `tests/tests/slurm_state.rs`, and the table in `crates/node/files/src/agent/unfinished.rs`.
