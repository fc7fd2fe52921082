# B3172: With `--store archive`, a purged runtime is never stored again (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** A purge removed the files of the job's build and left their directory. Later commits did not bring them back.

**Cause.** A commit tested only for the directory.

**Fix.** It opens every file that the manifest lists, and stores the build again if one is missing.

**Test.** `a_purged_runtime_comes_back_with_the_next_commit_in_the_archive`.
