# B1383: A new refusal of a launch line came before the hand-over (fixed)

**Found by** an independent attack on the fixes to launching. Its report was lost but for one sentence, and the bug was reproduced from that. No release had it. Independent testing of launching found it too, as B1481.

**How it showed.** 882756b8 suspended a Slurm job that had `$OMPI_MCA_mca_base_env_list`, and an `--mca` after a colon. After an upgrade, the same script returned 2.

**Cause.** The line was refused while it was being read, before the command had looked for the build that had started the job.

**Fix.** What an earlier release has run is read as it read it, and the reader returns its objection beside the words. `run` raises that once it is clear that no other build takes the job.
This covers all six new refusals of the reader. Those of `--multi-prog`, of a leading `-x` and of `--from` already came later. It costs nothing.

**Test.** `a_job_of_the_release_resumes_with_a_line_that_is_now_refused_and_with_the_variables_that_it_inherits`, in `tests/tests/lifecycle/upgrades.rs`.
