# B1789: `verify` says "all is well" of a job that cannot be resumed (fixed for a purged journal)

**Found by** independent testing of the operator's tools. 882756b8 has it too.

**How it showed.** After a kill, the notes in the journal's `disk/` were purged, or a file of the lost work was removed. `verify` gave 0, and the resume 65.

**Cause.** The rehearsal read the undo records, but made two of a restore's checks nowhere: that the journal holds each block at the commit, and that no file has been taken.

**Fix.** `verify` makes the first, and gives 65 with the resume's message. It costs one listing.

**Tried, and taken out.** It also made the second, with the rollback's own code. But that commit is intact, and `--if-taken redo` resumes it. After such a stop `verify` is what shows so, and it then said "it cannot be restored".
A whole fix needs an answer of its own for a commit that is intact but wants a decision.

**Test.** Both forms of `b1789_verify_passes_what_no_resume_accepts.py`.
