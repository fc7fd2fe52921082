# B923: `--retry` of a job on one machine whose `--dir` was not there started anew

**How it showed.** A job with no archive failed after a commit. `--retry` was given with an empty `--dir`, as on another node. It doubled the output, said nothing, and returned 0.

**Cause.** The fix of [B856](bug-856-requeued-on-another-node-starts-anew.md) removed the signature of any job that had ended, also of one that can be retried.

**Fix.** Such a job's signature says that it has failed. That stops `--retry` with 65, and no other command.

**Test.** `but_one_that_has_failed_stops_a_retry_that_lacks_its_dir`, in `identity`.

**Cost.** A hidden link stays beside the files of a job that has failed after a commit.

**Found by** an independent tester who attacked the fix of B856.
