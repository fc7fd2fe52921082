# B3640: A copy at the original's own path takes its archive (fixed)

**Found by** independent testing of moved runs, as a lead.

**How it showed.** After `mv spinup far/; cp -a far/spinup spinup`, the copy went on in an archive outside the directory, and so used up the original's snapshots.

**Cause.** A directory at the old path passed for a backup that had been put back, unless the original was found beside it.

**Fix.** The suspension notes the identities of some directories in `--dir` and in the archive, so that an archive which is filled anew from a backup counts as a copy. The very same archive goes only to the very same directory, or to one for which the user gives `--resume`.

**Test.** `a_copy_at_the_originals_path_takes_its_archive_only_on_the_users_word` in `tests/tests/lifecycle/moving.rs`.
