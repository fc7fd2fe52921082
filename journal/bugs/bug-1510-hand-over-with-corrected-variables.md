# B1510: A job was handed to its build without the variables that had placed it (fixed)

**Found by** the fixer of B1383, in looking for the same mistake elsewhere. No release had it. Independent testing of launching found it too, as B1481.

**How it showed.** A script of three nodes was submitted from inside a step, so 882756b8 ran it on one node, and suspended it. After an upgrade it was submitted in the same way.
It started from the beginning on three nodes, doubled its output, and returned 0.

**Cause.** The new command drops the variables of the submitter's step. It found the job in `.cutline` and handed over. Without those variables the old build started a step, and did not look there.

**Fix.** A job that is found in a `--dir` is handed over with the variables as they were inherited. One that is found in an archive gets the corrected ones, since the stale ones would keep the old build from that. It costs nothing.

**Test.** `a_job_of_the_release_resumes_with_a_line_that_is_now_refused_and_with_the_variables_that_it_inherits`, in `tests/tests/lifecycle/upgrades.rs`.
