# B1631: With Rose, no retry of the Cylc recipe resumed (fixed)

**Found by** independent testing with the real Cylc and Rose.

**How it showed.** After a suspension every retry returned 2, because `ROSE_TASK_LOG_DIR` had another value.

**Cause.** `rose task-run` exports that and `ROSE_TASK_LOG_ROOT` with the number of the submission in them.

**Fix.** The recipe exempts both. It costs nothing, but has to be copied anew.

**Test.** None in the suite, which has neither program. The tester's run with those two exempt resumed.
