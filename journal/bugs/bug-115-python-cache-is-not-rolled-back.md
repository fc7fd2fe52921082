# B115: Nothing in a directory called `__pycache__` was rolled back

**How it showed.** A log in such a directory had doubled lines after a loss, with exit code 0.

**The cause.** Python's caches are shared between jobs, so every path with that name in it was excluded.

**The fix.** Only the directory's own name is excluded, and in it the files that Python and Numba write: `*.pyc`, `*.nbi`, `*.nbc` and their drafts. Anything else
there is rolled back, and travels with its block. A rollback that removes a new directory takes its cache along only if nothing else is in that.

**The test.** `other_files_in_the_directory_of_pythons_cache_are_rolled_back_and_travel`, in `crates/node/files/tests/disks`.

**What it cost.** Another tool's files in a `__pycache__` outside the job's directories now need `--exclude` wherever any other file there would.

**Found by:** not recorded.
