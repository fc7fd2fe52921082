# B3101: A script of `--beside` had its SIGTERM before the ranks' children had ended (fixed)

Independent testing of the core with a record of clients' requests, by a model, found this. Its last pass missed their files, with no fault.

**Cause.** A block waited for those children only after the scripts had ended.

**Fix.** In a job with scripts it waits for them first. [The decision](../deferred-commands.md) has the options.

**Test.** `the_last_pass_comes_after_the_children_of_the_ranks`.
