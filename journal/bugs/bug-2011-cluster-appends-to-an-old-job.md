# B2011: A cluster starts anew among the files of an earlier release's job of one machine (partly fixed)

**Found by** independent testing of the operator's tools.

**How it shows.** An earlier release has suspended a job on one machine. The same programs on a cluster get a warning, append to its files, and end with 0.

**Cause.** On one machine 882756b8 signed only with a hash that takes in `--env` and standard input, and a cluster did not compute that. With no archive, 4b149fb3 has a mark that only it can read, and it answers only for a command of one machine.

**Fix.** Every command computes the signature that 882756b8 would have made for it. Other programs, and members with another `--env`, still do not match. It costs nothing.

**What is left.** A job of 4b149fb3 with no archive, and one of 882756b8 if the cluster's `--env` or input file differs. The first needs a change of `scripts/released/4b149fb3.patch`. Nothing was built for either.

**Tests.** `a_cluster_and_one_machine_see_each_others_runs_and_members_of_an_ensemble_do_not` in `unfinished.rs`; a job of 882756b8 was tried by hand. `tests/known-issues/open/b2011_old_job_of_one_machine_is_appended_to.py` is expected to fail.
