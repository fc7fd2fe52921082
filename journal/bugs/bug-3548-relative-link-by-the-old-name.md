# B3548: A copy's relative link is dead, or leads to the original (open)

**Found by** independent testing of moved runs.

**How it showed.** Python's `relpath` made `latest -> ../w/history` of a path under the old name.

**Cause.** `getcwd` gives the new name and `$PWD` the old one. Only absolute targets are mended.

**Fix.** None yet.

**Test.** `open/b3548_relative_link_by_the_old_name.py`.
