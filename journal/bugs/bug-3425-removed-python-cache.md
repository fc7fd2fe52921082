# B3425: A rollback does not bring back a `__pycache__` that the job has removed (fixed)

**Found by** independent testing of programs and wrappers.

**How it showed.** A redone `tar` lacked a file, with exit code 0. A redone `rm -r case/__pycache__` failed, and so did every retry.

**Cause.** Nothing about Python's caches was recorded, since they are shared between jobs and mend themselves. A program that lists and removes them does not mend them.

**Fix.** Their removal is recorded like any other. A rollback puts them back, and takes whatever another program has made of them since. Their creation is still not undone.

**Cost.** One record for each cache file that the job removes.

**Test.** `a_cache_of_pythons_that_the_lost_work_has_removed_comes_back`, in `crates/node/files/tests/disks`.
