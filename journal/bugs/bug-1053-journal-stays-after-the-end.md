# B1053: A job that has ended leaves its journal behind (fixed)

**Found by** the project's own tests, three times, on a busy machine.

**How it showed.** After exit code 0, `.cutline-JOB.*` stayed, with a warning that it held files that were not cutline's.

**Cause, by reading.** A journal is removed whole only while it has its mark. If a name came during the first try, that try had removed the mark, and the next took only names that it knew.
The coordinator writes its note of the newest commit in the background, through an open descriptor, under a name that is not among those. What had stayed was not seen in either run.

**Fix.** The later tries remember which directory the first has proved to be the job's. It costs nothing.

**That was not enough.** It happened again. A node that is still saving makes the journal anew, with no mark, after another has removed it. The fix of [B1511](bug-1511-one-node-and-several.md) had given
the signature a name that the removal did not know, and a run whose mark was spoilt by hand left just that behind. It and the note of the newest commit are now known.

**Tests.** `a_name_that_comes_after_the_mark_has_gone_is_removed_too` and `a_signature_is_removed_with_a_journal_that_has_no_mark`.
