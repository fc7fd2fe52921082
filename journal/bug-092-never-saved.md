# B92: A rank with a lasting child was never saved, and never refused

**How it showed.** Behind `exec ./model > >(tee log)` a job ran unprotected to its end, with warnings that nobody reads.

**The cause.** The child was named, and nothing followed.

**The fix.** If the job has no commit, and one child has held up a snapshot for twice `--rank-timeout` while its rank was not
waiting for it, the run stops with 2. The message names the child and the cures. A job that has a commit is never ended for this.

**The test.** `a_job_that_a_lasting_child_keeps_from_ever_being_saved_is_refused` in `tests/tests/hangs.rs`.

**What it cost.** Such a job, which used to run to its end if no machine failed, now needs `--interval off`.

**What is left.** A rank whose large untouched arrays keep it from being saved is still not refused.

**The first fix refused too much.** It knew only `wait` and `read` as ways to wait. A job that began with a long preprocessor under Python's
`subprocess.run(capture_output=True)` or `timeout=`, or under `dash`'s `wait`, now stopped with 2. So a rank also counts as waiting in `sigsuspend`,
and when it polls with a pipe from the child. And children that are at work in most looks are expected to end, however they are waited for. The test is
`a_child_that_is_waited_for_in_other_ways_or_is_at_work_does_not_end_the_job`. A lasting child that is always busy therefore only brings warnings,
and one that sleeps for those two minutes while its rank asks for it now and then is still refused.
