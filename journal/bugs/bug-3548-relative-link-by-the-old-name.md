# B3548: A copy's relative link is dead, or leads to the original (fixed)

**Found by** independent testing of moved runs.

**How it showed.** Python's `relpath` made `latest -> ../w/history` of a path under the old name.

**Cause.** `getcwd` gives the new name and `$PWD` the old one. Only absolute targets are mended.

**Fix.** A relative target that leaves the directory is read from each name that the link's directory has had. If it ends under any name of the run, the link gets the direct way there. The move does the same for
the links that exist already.

**Test.** `the_old_names_belong_to_the_directory_and_its_links_go_by_none_of_them` in `tests/tests/lifecycle/moving.rs`, the table in `old_names/mod.rs`, and `fixed/b3548_relative_link_by_the_old_name.py`.
