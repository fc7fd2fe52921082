# B3166: With `--store archive`, the job sees and can change its store (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** `find` in the working directory listed the archive's packs, and a wrapper that compressed large files destroyed the commit.

**Cause.** The names that are reserved for cutline allowed digits and dashes after `block-`, and these stores are called `block-0.1`.

**Fix.** They allow the dot too.

**Test.** `the_users_own_files_in_the_archive_stay_theirs`.
