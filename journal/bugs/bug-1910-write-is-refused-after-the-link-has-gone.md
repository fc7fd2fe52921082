# B1910: A write was refused although the file had only one name again (fixed)

**Found by** independent testing of the fix of [B1665](bug-1665-link-between-two-own-directories.md), which had brought it. It was in no release.

**How it showed.** A job linked a file into a `--local` directory, removed one of the names, and appended to it. The run ended with 2.

**Cause.** The other journal's pin counted as a name.

**Fix.** The pins of all the job's journals are left out.

**Cost.** A look into each journal, for such files alone.

**Test.** `b1910_write_is_refused_after_the_link_has_gone.py`.
